# A dead router's commit reached blocked clients and the feed after 5 s

**Found by** an independent test that stopped a router between the decision and the commit of a part.

**Cause.** Only a request that waits for the lock shortened the part's timeout.

**Fix.** After 0.5 to 1 s a participant asks the decider once, and stores no abort.

**Test.** `TestCommitOfADeadRouterReachesABlockedClientSoon` in `internal/router`.
