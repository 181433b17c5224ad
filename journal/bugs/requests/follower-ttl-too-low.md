# `PTTL` on a follower was too low after a stall of the leader

**Found by** an independent check of client histories.

**Symptom.** The reply was 250 ms too low after a stall of 250 ms, so a later read returned a higher value.

**Cause.** A follower knows only an upper bound on the leader's clock. That is safe for deciding that a key has not expired, but
replies were computed from it too.

**Fix.** A reply that subtracts the clock uses the lower bound, which the leader's clock has shown since the request arrived. That concerns relative
TTLs and the idle times of `XPENDING` and `XINFO CONSUMERS`. After a round trip above 50 ms the follower forwards the read instead, because the TTL of a
key that is written concurrently can be too high by that time. The first version always forwarded: an independent test then needed 5.9 s
for a pipeline of 5,000 `GET` and `TTL` pairs, and large read-only transactions got `MOVED`. A [later fix](follower-ttl-too-high.md) replaced the lower bound.

**Test.** `TestFollowerLeavesRepliesThatSubtractTheClockToTheLeader`.
