# Repeating a restore, as its error advised, deleted acknowledged writes

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** The last release request committed, but the command was interrupted before the answer. A client wrote, and the repetition loaded the backup
again.

**Cause.** Without a remaining fence, the command could not tell a repetition from a new restore.

**Fix.** The command records its success in the first slot after it has printed its report. If the slots hold the same backup without that record, a restore
changes nothing and names `--reload`. Requiring the flag for every second restore of a backup would have broken scripts that reset a cluster. Cost: one more
request, and a backup that 0.3.0 restored last needs `--reload` once, unless the slots were flushed.

**Test.** `TestRepeatedRestoreLoadsAgainOnlyAfterAReportedSuccess`.
