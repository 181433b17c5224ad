# `--finish` counted as a replica of a promoted node

**Found by** an independent test of imports, on real processes.

**How it showed.** The paused primary died during `--finish`. Its successor had `min-replicas-to-write 1` and no replica, and acknowledged 284 writes.

**Cause.** `--finish` took every primary for paused, and a pause is not replicated.

**Fix.** `--finish` fails when a primary changes, before it connects to the successor.

**Cost.** The operator repeats `--finish` after a failover.

**Test.** `TestFinishNeverConnectsToTheSuccessorOfThePausedPrimary` in `test/importexport`.
