# A backup failed at once if the S3 server was restarting at its start

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** MinIO was down for 3 s.

**Cause.** A network error was retried only after the first answer for that location.

**Fix.** Network errors are always retried, except for a wrong certificate or scheme. Cost: a mistyped endpoint fails only after `--stall-timeout`.

**Test.** `TestFirstReadOutlastsAFault`.
