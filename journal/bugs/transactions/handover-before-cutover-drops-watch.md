# With reads from followers, a handover and then a cutover dropped a WATCH

**Found by** an independent check of the forwarding. The leadership and then the slot moved between `WATCH` and the last read of a purchase, which overwrote a deposit, with phpredis and with ioredis.

**Cause.** A follower [forwarded the read](../clients/follower-redirect-drops-watch.md) only if the current leader had a watch, but it was on the former one. The new leader, which the client still took for a follower, forwarded nothing.

**Fix.** Any replica, the leader too, asks all replicas of its shard that answer a ping before it redirects such a read.

**Cost and limit.** For a minute after a cutover, that redirect takes up to five round trips, and 100 ms more for a paused replica that is not yet marked down. A former leader that misses the ping is not asked.

**Test.** `TestReadOfAMovedSlotIsForwardedUnderAWatchOnAFormerLeader` in `internal/server`.
