# `ok-to-stop` approved the last log holder just after a change of leader

**Found by** an independent test of the [previous fix](approved-stop-discards-unarchived-log.md).

**Cause.** Only the leader's memory names the replica whose replacement waits for the archive. For up to 0.4 s a new leader had not checked, and answered as if none waited. The stop then left a gap.

**Fix.** A leader reports whether it has checked in its term. Until then, the stop of a retiring replica is refused.

**Cost.** Such a stop waits for that check, also in a cluster without an archive.

**Test.** `TestLogHolderIsKnownOnlyInTheTermOfItsCheck` and `TestStopOfARetiringMemberWaitsUntilTheLogHolderIsKnown`.
