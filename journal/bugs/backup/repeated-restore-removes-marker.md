# An interrupted repetition of a restore removed the marker of the first attempt

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** After Ctrl-C, the next prune deleted the backup while the slots were empty and fenced.

**Cause.** Any failure to read the manifest again removed the marker, which all attempts share.

**Fix.** Only a complete restore removes it. Cost: a restore that fails between its checks and its first deletion also keeps its backup.

**Test.** `TestFailedRepetitionKeepsTheRestoreMarker`.
