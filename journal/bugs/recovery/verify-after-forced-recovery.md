# `verify` kept failing on a healthy shard after a forced recovery

**Found by** an independent test of the fixes to backups and restores.

**How it showed.** The survivor lacked 3,000 log entries. After the other replicas had rejoined, they reported "holds no snapshot at log index".

**Cause.** The [fix for replayed markers](../backup/replayed-backup-marker.md) ignored every marker up to the last index of the log at the start, even after that log
was discarded.

**Fix.** A marker is also new if its term exceeds that of the initial log's last entry. A forced recovery raises the term, as does any leader that overwrites
entries.

**Test.** `TestVerifyPassesAfterReplicasDiscardALongerLog`.
