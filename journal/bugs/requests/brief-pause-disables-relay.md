# A leader's brief pause disabled the relay for the next link failure

**Found by** an independent test of the [fix for needless relays](slow-leader-causes-relays.md), which had caused it. It took a link failure, a pause of 300 ms and another link failure within 10 s.

**Cause.** After a link failure, a relay starts after 50 ms. One such needless relay made the router start none for 5 s while the stream was open. The stream closes after 2 s, beyond the request timeout.

**Fix.** A needless relay that had started early only restores the whole delay of 700 ms. Relays stop only after a leader was silent for that long and still led, which takes overload.

**Cost.** A starved leader can get two needless relays from a router instead of one. A link that breaks within 5 s of the second is still relayed only after 2 s.

**Test.** `TestBriefPauseBetweenTwoLinkFailuresDoesNotPreventTheSecondRelay` in `internal/shardclient`.
