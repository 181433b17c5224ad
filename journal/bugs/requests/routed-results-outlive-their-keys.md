# The results of routed writes stayed stored after their keys were deleted

**Found by** a review of the deduplication table. A test then showed it.

**Cause.** Only a later row of the same router overwrote a result. So the last rows of an idle or dead router, and the spare cells of a burst, stayed for good, such as the value of a `GETDEL`.

**Fix.** Every 5 minutes the leader deletes the resolved results, and all of a router that has not written since the last time. One row keeps that router's header, so a late attempt is still refused. An eviction was not used, because its horizon would give long waits an unknown outcome.

**Cost.** A fence that is over 5 minutes late gets `UNKNOWNOUTCOME`. Like any deleted record, a result stays in the log and the tables until they are compacted.

**Test.** `TestResultsExpireWithoutAWrongAnswerToAFence`, `TestStoredResultOfAnIdleRouterExpires`.
