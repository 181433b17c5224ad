# EVALSHA got NOSCRIPT on a slot that had moved

**Found by** an independent test of the router.

**Cause.** The router omitted the body for the presumed owner, and the redirect kept that payload.

**Fix.** A batch without the body returns at a move, and the router decides again for the new owner.

**Cost.** None.

**Test.** `TestScriptFollowsASlotWhoseMoveTheRouterHasNotSeen`.
