# `PTTL` on a follower exceeded the TTL that any write had set

**Found by** an independent check of the fix of a [TTL that was too low](follower-ttl-too-low.md).

**Symptom.** Beside repeated `SET key 1 PX 10000`, a follower answered more than 10,000.

**Cause.** It subtracted a lower bound of the leader's clock from an expiry time that a later write had set.

**Fix.** The leader reports its commit index and its clock together. A reply that subtracts the clock now uses exactly that time, and
the state at exactly that index. If a key of the request has changed since, the follower forwards the request. The limit of 50 ms on the round trip is gone.
A request that asks for the time after the follower has applied further entries runs twice.

**Test.** `TestFollowerSubtractsTheLeaderTimeOnlyFromTheStateOfThatTime`.
