# `--resume` reverted a tag that a later restore had written

**Found by** an independent test of upgrades and restores, on real processes.

**How it showed.** A finished tag was restored from a newer backup and then written. `--resume` of the first restore deleted that write.

**Cause.** A tag keeps only the ID of its last restore, and IDs had no order.

**Fix.** The ID has 40 bits of the cluster's milliseconds. A resumed restore reads the tag's ID with its lease, and skips and reports the tag if that ID is between its own and the present.

**Cost.** A restore that the command of 0.5.0 began must be resumed with that command. `--tag` makes one more request.

**Test.** `TestInterruptedRestoreOfTagsKeepsItsBackupAndLaterRestores` in `test/archive`.
