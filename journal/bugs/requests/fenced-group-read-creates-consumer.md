# A fenced XREADGROUP created a deleted consumer again

**Found by** an independent test of the router that delayed a blocking read beyond the same connection's `XGROUP DELCONSUMER`.

**Cause.** The write that precedes the wait ran without its attempt, so no fence was checked.

**Fix.** It checks the fence and stores no row.

**Cost.** None.

**Test.** `TestFencedGroupReadCreatesNoConsumer`.
