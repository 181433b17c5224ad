# An interrupted switch could not be repeated after its promotion

**Found by** a tester, on real processes: 6 of 8 switches were killed in this state.

**How it showed.** The repetition failed with "the cluster is no standby", and the old primary kept archiving without bases.

**Cause.** Stopping that archive takes seconds and follows the promotion, which removes the state that a repetition read.

**Fix.** A switch whose roles are already exchanged only stops the old archive.

**Test.** `TestRepeatedSwitchStopsTheOldArchive` in `test/archive`.
