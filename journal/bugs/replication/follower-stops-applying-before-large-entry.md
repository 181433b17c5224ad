# A follower stopped applying before a large entry

**Found by** an independent check of the leadership and migration fixes.

**Symptom.** With small writes beside values of 12 MiB, followers applied nothing until the leader changed. Their logs filled the disk, and the shard refused writes.

**Cause.** If the next committed entry exceeds the 8 MiB that may be applied at once, Raft passes the entries before it and waits until they are applied. `mayDeferApply` held those back for a further batch. The simulated log ignored the sizes of entries.

**Fix.** A follower defers nothing while a committed, durable entry is not queued. The simulated log honors the limit. The core's other deferrals, of empty appends and of votes, end with a tick or a write.

**Test.** `TestFollowerAppliesBeyondAnEntryThatExceedsMaxApplyingBytes` in `internal/raft/core`.
