# A restore reported an undo time that lay in a gap

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After `force-recovery`, a restore succeeded before the shard's new base. Its undo was refused for good, so the replaced writes were lost. A stopped archive had the same effect.

**Cause.** The command promised an undo whenever the archive was that of its cluster.

**Fix.** It asks the owners of the slots, waits up to 15 s for their bases, and otherwise refuses as it does for wrong clocks. If the cluster does not write to that archive, it reports no undo time.

**Second fix.** A test of that fix found two gaps that the owners did not report: a deleted segment before the next audit, and a gap on the previous owner of a migrated slot.
The command now has all shards audit their files, and requires that the archive can restore each slot at the end of its present owner's last span.

**Cost.** A restore lists the archive's files as `archive status` does, and waits for the first segment after a migration. A shard reports only the number of its slots without a base, so the others are refused too. `--allow-inexact-time` restores without an undo.

**What remains.** Nothing since [the command verifies its undo](undo-is-not-verified.md).

**Test.** `TestRestoreReportsNoUndoTimeThatTheArchiveWillLack` and `TestUndoWorksAfterADeletionThatNoAuditHasFound` in `test/archive`, and `TestImportedSlotIsContinuableOnlyIfItsSourceHadNoGap`.
