# `verify` failed a healthy cluster during `shard remove`

**Found by** an independent test of the operator's tools. It reported that no leader of the removed shard answered.

**Cause.** The check retried a shard that the status no longer listed.

**Fix.** Such a shard has no problem, because only a shard without slots can be removed.

**Test.** `TestShardThatIsRemovedDuringItsCheckIsNoProblem` in `internal/operator/verify`.
