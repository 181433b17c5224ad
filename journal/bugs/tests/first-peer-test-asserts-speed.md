# The test of a new group's first leader failed on a stalled machine

**Found by** a run of the tests on a busy machine, which stalled for 2 s.

**Cause.** The other peers leave the first election to the first peer for 2 s, so that a group forms without it too. The test required the
first peer regardless of that time. This follows from the code; the failure was not repeated.

**Fix and test.** `TestFirstPeerWinsTheFirstElection` makes the assertion in virtual time. `TestFirstPeerLeadsANewGroup` keeps it for an
election that ends within the delay.
