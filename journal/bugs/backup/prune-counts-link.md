# `backup prune` kept a link and deleted the only backup, which the link named

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** A backup of 0.1.0 had a link `latest` beside it, and `--keep 1` left no backup.

**Cause.** Format version 1 has no ID, so the link counted as a second backup.

**Fix.** The cluster ID and start time identify such a backup. Nothing is deleted through a link, so a link to another directory no longer exposes a base there
either. Cost: backups that are only linked into `--dir` are never pruned.

**Test.** `TestPruneTakesNoLinkForABackup`.
