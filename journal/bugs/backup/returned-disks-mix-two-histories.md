# A restore mixed two histories after the disks had returned to a copy

**Found by** an independent test of the archive on real processes.

**How it showed.** A restore succeeded, and a set had the members of another key.

**Cause.** The old progress continued its span, although the archive had later segments that this log never had. The reader took them for the overlap of a failover.

**Fix.** Before its first segment of a term or span, the writer requires the archive's last timestamp of the span to be that of an entry of its log. Otherwise a new timeline starts.
A comparison with the log's end at the election would miss a second leader, if the first could not reach the archive.

**Cost.** Three requests for each term and span. Spans that 0.5.0 has already mixed stay so.

**Test.** `TestDisksThatReturnToACopyStartANewTimeline` in `test/archive`.
