# A router's restart made `WAIT 2 0` return 1

**Found by** an independent test of the router.

**Cause.** A handover cancels blocking tasks, and `WAIT` took that for its timeout.

**Fix.** It is suspended and resumed like a blocking pop, and keeps its timeout. If its connection closes instead, it gets `UNAVAILABLE`.

**Cost.** After the handover it also waits for the writes up to then.

**Test.** `TestWaitContinuesAfterAHandover`.
