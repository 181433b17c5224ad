# redis-py's `flushall()` kept failing after a migration

**Found by** an independent check of [the fix for resent calls](../migration/resent-flushall-hides-moved-slot.md).

After a flush and a migration to a later shard, 20 of 20 calls failed with `UNKNOWNOUTCOME`. Each emptied only the first shard.

**Cause.** The source reported the slot until its new owner was flushed. redis-py calls the shards in order and stops at the first error.

**Fix.** The source reports the same slots three times. The fourth call succeeds.

**Cost.** A repeated call from a new client cannot be told from a resent one, so three lost replies in a row hide the slot.

**Test.** `TestFlushAllSucceedsForAClientThatStopsAtTheFirstError`.
