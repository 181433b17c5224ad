# `PTTL` on a follower was too low after a stall of the leader

**Found by** an independent check of client histories.

**Symptom.** The reply was 250 ms too low after a stall of 250 ms, so a later read returned a higher value.

**Cause.** A follower knows only an upper bound on the leader's clock. That is safe for deciding that a key has not expired, but
replies were computed from it too.

**Fix.** A follower forwards each reply that subtracts the clock: the relative TTL of a key or field that has an expiry, and the
idle times of `XPENDING` and `XINFO CONSUMERS`. Those reads now load the leader, and cost a second round trip.

**Test.** `TestFollowerLeavesRepliesThatSubtractTheClockToTheLeader`.
