# The fourth of several concurrent `FLUSHALL` calls missed a moved slot without an error

**Found by** a review of [the limit of three reports](resent-flushall-hides-moved-slot.md).

**Cause.** That limit is for a client that retries, but every call counted.

**Fix.** A call counts only if it arrives after the previous report.

**Cost.** None.

**Test.** `TestConcurrentFlushesAllReportAMovedSlot` and `TestFlushesThatArriveBeforeAReportDoNotCountAsItsRetries`.
