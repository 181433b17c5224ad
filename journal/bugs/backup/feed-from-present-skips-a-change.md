# A feed that began with `$` lacked a change after its first cursor

**Found by** the simulation, in 2 of 268 schedules of the profile `feed`.

**How it showed.** Reading again from the first cursor returned one more transaction, which had committed while `$` was being answered.

**Cause.** The cursor was the lowest closed timestamp of all shards, but the tail continued each shard at its own.

**Fix.** All slots continue at the cursor.

**Test.** The profile `feed` of `test/simulation` compares both readings.
