# The `backup` command of 0.2.0 labelled later records as format 2

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** 0.2.0 restored such a backup, and `BITCOUNT` returned 25 instead of 160.

**Cause.** The command chooses the manifest's format version, and a node wrote its records for any caller.

**Fix.** A shard from cluster version 3 on refuses a job whose file names lack the backup ID, as only those of 0.2.0 do. A new request field would also have
refused the command of 0.3.0.

**Test.** `TestRelease020NeitherLoadsNorLabelsLaterRecords` (removed in 89e9f385).
