# `TIME` was not the clock of expiry

**Found by** an independent test of expiry by the time of most machines, which had caused it. With the leader's clock an hour behind, a direct client's `SET key 1 EXAT` of `TIME` plus 600 expired at once.

**Cause.** `TIME` was corrected only in a script or transaction with a slot. A router answered with its own clock.

**Fix.** Every node corrects `TIME` as it does expiry. A router has no such correction, so it sends `TIME` to a node, like a script without keys.

**Cost.** `TIME` through a router takes a round trip, and can fail with the node that it goes to. A machine's own clock is `server_time_usec` of `INFO`.
The reproductions of earlier clock bugs read `TIME` to confirm their offset, so they were rerun as copies that read that field, with the same tolerance.

**Test.** `TestTimeIsTheClockOfExpiry` in `test/knownbugs`.
