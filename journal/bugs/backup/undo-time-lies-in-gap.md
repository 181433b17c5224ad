# A restore reported an undo time that lay in a gap

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After `force-recovery`, a restore succeeded before the shard's new base. Its undo was refused for good, so the replaced writes were lost. A stopped archive had the same effect.

**Cause.** The command promised an undo whenever the archive was that of its cluster.

**Fix.** It asks the owners of the slots, waits up to 15 s for their bases, and otherwise refuses as it does for wrong clocks. If the cluster does not write to that archive, it reports no undo time.

**Cost.** A shard reports only the number of its slots without a base, so the others are refused too. `--allow-inexact-time` restores without an undo.

**What remains.** A gap that begins after the check, before the next segment, still takes the undo time.

**Test.** `TestRestoreReportsNoUndoTimeThatTheArchiveWillLack` in `test/archive`.
