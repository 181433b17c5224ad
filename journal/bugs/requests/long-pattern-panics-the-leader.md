# A long pattern on a shard stream made the leader panic

A read-only user subscribed to a pattern of almost 1 MiB. The next `PUBLISH` of any client needed a frame above the limit, whose encoder panicked.

**Found by** an independent test of the guards and limits.

**Cause.** Only the router checked the sizes of topic names and watches.

**Fix.** One table on the node gives each request mode its role and limits. The decoder bounds watches, whose decoded form is now charged too, and the encoder truncates the text of an error at 64 KiB.

**Cost.** None for a router, which never sent such requests.

**Test.** `TestRequestBeyondTheLimitsOfItsModeIsRefused`, `TestFrameBeyondItsLimitsClosesTheStream`, `TestLongErrorIsTruncatedToFitAFrame`.
