# A restore accepted an inexact time whose marker had been deleted

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After another program had deleted the empty files in `inexact/`, a restore succeeded with a write that was sent 2 s after its time.

**Cause.** No other file refers to a marker, so no reader notices its absence. The segments cannot hold every interval, because a step back marks times that are already archived.

**Fix.** Partial. A marker is no longer empty, and has a copy in `spans/`, without which no time is restorable. A restore is still wrong if both copies are deleted.

**Cost.** One more write for each marker, and one more listing of `spans/` for each refresh of a reader.

**Test.** `TestInexactTimeStaysRefusedWithoutTheMarkersOfOneDirectory` in `internal/node/changelog`. `missing_inexact_marker_yields_wrong_state` in `test/knownbugs` deletes both copies.
