# An incremental backup broke when the link that named its base moved

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** `--base` was a link to a backup in another directory, and was then pointed at the new backup.

**Cause.** The backup recorded the link's name if its target was no sibling.

**Fix.** Such a base is refused, like any other with a different parent directory.

**Test.** `TestPruneTakesNoLinkForABackup`.
