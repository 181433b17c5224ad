# A restore accepted an inexact time whose marker had been deleted

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After another program had deleted the empty files in `inexact/`, a restore succeeded with a write that was sent 2 s after its time.

**Cause.** No other file referred to a marker, so no reader noticed its absence.

**Fix.** A second copy in `spans/` left the bug to whoever deleted both. Now each segment and head also repeats its shard's markers, and a reader takes those of each timeline's last intact file.
That covers a step back too, which marks times that are already archived. Without its markers and all later files, the archive equals one that ended before the step was known.

**Cost.** About 80 bytes in each segment for each interval within the retention, and four more requests for each timeline at a reader's refresh. A replica of 0.5.0 writes no such copy, and its reader skips it.

**Test.** `TestInexactTimeStaysRefusedWithoutItsMarkerFiles` in `test/archive`, and `TestLatestIntactFileOfATimelineHasItsInexactMarkers` in `internal/node/changelog`.
