# A handover sent a queued PUBLISH to the wrong slot

**Found by** an independent test of the router. After `SIGUSR2` between `PUBLISH` and `EXEC`, the reply counted no receiver, and the next message arrived first.

**Cause.** The state of a transaction omitted that it uses channels.

**Fix.** It is handed over, and a test lists each field of a session.

**Cost.** None.

**Test.** `TestHandoverKeepsAQueuedPublishAndARejectedWatch`, `TestEachFieldOfASessionIsHandedOverOrListedAsLocal`.
