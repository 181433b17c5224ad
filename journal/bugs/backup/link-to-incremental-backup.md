# A link to an incremental backup in another directory stopped pruning

**Found by** an independent check of the fixes to backups.

**How it showed.** `backup prune` called the link broken, and deleted nothing.

**Cause.** Bases were looked up beside the link instead of its target.

**Fix.** If the bases beside the target have the recorded IDs, `prune`, `check` and `restore` use them. `prune` keeps the data of a backup with such an ID under any name.

**Test.** `TestPruneContinuesBesideALinkToAnIncrementalBackupElsewhere`.
