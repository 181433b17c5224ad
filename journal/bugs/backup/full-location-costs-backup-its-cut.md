# A location that was briefly full cost a backup its cut

**Found by** an independent test of upgrades, on real processes.

**How it showed.** With `--dir` full for 6 s and all nodes healthy, `backup` succeeded without a cut.

**Cause.** Each failed write counted as the failure of a replica, so three cuts were lost within a second.

**Fix.** A cut whose jobs fail while it is still pinned does not count as lost. The backup takes new cuts for `--stall-timeout`, and then fails.

**Cost.** About one more cut every 2 s while the writes fail.

**Test.** `TestBackupKeepsACutWhileItsLocationRefusesWrites` in `test/operations`.
