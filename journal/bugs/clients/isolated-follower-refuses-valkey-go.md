# A follower that was cut off still refused the reads of valkey-go

**Found by** the developer who fixed [the same for other clients](../requests/isolated-follower-refuses-reads.md).

**Cause.** valkey-go has no limit on redirects, so two replicas without a leader could have sent it back and forth.

**Fix.** It gets `ASK` for the leader in the follower's map. A node without a leader refuses a read that follows `ASKING`, which ends the loop.
[A refusal by the former leader](replicas-redirect-reads-to-each-other.md) has since replaced `ASK`.

**Test.** `TestFollowerWithoutALeaderRedirectsReadsToTheLiveOneOfItsMap` in `internal/server`.
