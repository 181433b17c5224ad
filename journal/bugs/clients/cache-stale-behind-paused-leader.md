# A client-side cache stayed stale without a limit behind a paused leader

**Found by** an independent test of the router.

**Cause.** The call of a tracked key ended only when another leader was known or its stream closed. The paused node's kernel acknowledged the pings, and the router reached no follower.

**Fix.** Every listener of a stream ends once a ping has had no answer for a second. That invalidates its keys, and makes a poll for messages ask again.

**Cost.** A leader that is silent for 2 s invalidates its cached keys even if it still leads.

**Test.** `TestCacheIsInvalidatedBehindASilentLeaderWithoutAKnownSuccessor` in `internal/router`.
