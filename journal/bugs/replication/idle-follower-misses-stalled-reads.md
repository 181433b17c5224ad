# An idle follower did not detect its stalled reads

**Found by** an independent check of [the earlier fix](../requests/stalled-former-leader-is-silent.md).

**How it showed.** In a shard without writes, a burst of `READONLY` reads blocked all workers of a follower whose disk stalled. It no longer answered `PING`.

**Cause.** Only a tick polled for slow reads, and each heartbeat postpones the tick of an idle follower.

**Fix.** A heartbeat that finds the tick postponed polls too. A slow read then resumes the ticks.

**Test.** `TestIdleFollowersPollForSlowReads`. The whole case needs a file system that stalls, and was run by hand.
