# The simulation compared DBSIZE with an outdated listing

**Found by** seed 7016 of a sweep of 40 schedules.

**Symptom.** After the restore of an archive, a shard listed 157 keys, and `DBSIZE` returned 156.

**Cause.** The check was wrong. A token of `ONCE` expired between the two requests. A second listing lacked only that token, and a second `DBSIZE` agreed with it.

**Fix.** If a second listing confirms the lower count, the whole check runs again. It passes only on an exact match, as before.

**Test.** `checkShardKeys` in `TestSimulation`.
