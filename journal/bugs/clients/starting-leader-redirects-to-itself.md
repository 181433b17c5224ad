# A former leader redirected its clients to itself while it started

**Found by** an independent test of power losses under overload.

**How it showed.** Writes took up to 9 s after a leader had lost power and restarted, although a successor was elected in 0.5 s.

**Cause.** A node listens before its replica is open, and its stored map named itself as the leader.

**Fix.** Until the replica is open, the node names a peer. With a start that was delayed by 8 s, the longest write fell from 8,978 to 893 ms (one run each, on six machines).

**Test.** `TestFormerLeaderRedirectsToAPeerWhileItsReplicaOpens`.
