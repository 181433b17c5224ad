# Two calls of `ok-to-stop` passed for two replicas of one shard

**Found by** a directed test of the operator's tools.

**How it showed.** Without `--reserve`, the command passed for one replica and then for another.

**Cause.** The safe mode was optional.

**Fix.** `--reserve` defaults to 5 minutes. Cost: monitoring scripts, read-only users and upgrades from before 0.3.0 need `--reserve 0`.

**Test.** `TestStopIsReservedByDefault`.
