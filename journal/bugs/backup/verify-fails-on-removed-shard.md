# `verify` failed a healthy cluster during `shard remove`

**Found by** an independent test of the operator's tools. It reported that no leader of the removed shard answered.

**Cause.** The check retried a shard that the status no longer listed.

**Fix.** Such a shard has no problem if it had no slots when it was last listed. One that had slots still fails, because outdated controllers may have lost it.

**Test.** `TestShardThatIsRemovedDuringItsCheckIsNoProblem` in `internal/operator/verify`.
