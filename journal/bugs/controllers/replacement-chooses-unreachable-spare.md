# `replica replace` chose a spare that the shard could not reach

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** One of two spares advertised a wrong peer address. It was chosen, and the command did not return.

**Cause.** Only automatic repair probed spares, and only from the controller.

**Fix.** Repair, `replica replace` and `shard add` share one probe, in which a shard's leader and each spare also call each other. From cluster version 4 on, the replicated command
lists the unusable spares, and placement ignores them. Cost: a spare that drops packets delays each command by 3 s for each attempt.

**Test.** `TestReplacementAvoidsASpareThatItsShardCannotReach` and `TestRepairAndReplacementSkipUnusableSpares`.
