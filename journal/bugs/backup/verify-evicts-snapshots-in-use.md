# Concurrent `verify` runs reported unreadable replicas on a healthy shard

**Found by** an independent test of the fixes to backups and restores.

**How it showed.** Two of six concurrent runs failed with "holds no snapshot".

**Cause.** A fifth marker closed the oldest snapshot although it was in use, and each retry closed the next.

**Fix.** The limit of four covers only snapshots that have had no reader. The others stay until they are closed or idle for a minute. Cost: each running command
can keep one snapshot from being compacted.

**Test.** `TestNewMarkersKeepSnapshotsInUse`.
