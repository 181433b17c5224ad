# valkey-go followed `MOVED` between two replicas without end

**Found by** an independent test of the client libraries. Release 0.4.0 refused the read.

**Cause.** An isolated leader redirects to a follower, and a follower without a leader redirects a read to the leader in its map.

**Fix.** The former leader refuses such a read of valkey-go until it knows a successor. Other libraries limit their redirects, and need this one to leave a leader that is cut off.
A first attempt changed only the follower's rule. Its unit test passed, but the real cluster still looped.

**Cost.** valkey-go gets `UNAVAILABLE` for reads that it sends to an isolated leader, although the other replicas may serve.

**Test.** `TestIsolatedLeaderEndsTheRedirectsOfAReadOfValkeyGo` in `test/recovery`.
