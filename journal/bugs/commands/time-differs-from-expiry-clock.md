# `TIME` was not the clock of expiry

**Found by** an independent test of expiry by the time of most machines, which had caused it. With the leader's clock an hour behind, a direct client's `SET key 1 EXAT` of `TIME` plus 600 expired at once.

**Cause.** `TIME` was corrected only in a script or transaction with a slot. A router answered with its own clock.

**Fix.** Every node corrects `TIME` as it does expiry. A router has no such correction, so it sends `TIME` to a node.

**Second fix.** A test of that fix found that half of the connections lost `TIME` and their watches in the outage of one of two shards, and that a spare had no peers to correct its clock.
A router now asks the shard of the connection's watches, or else one with a leader. A spare takes its time from the first shard.

**Cost.** `TIME` through a router takes a round trip, and can fail with the node that it goes to. A machine's own clock is `server_time_usec` of `INFO`.
The reproductions of earlier clock bugs read `TIME` to confirm their offset, so they were rerun as copies that read that field, with the same tolerance.

**Test.** `TestTimeIsTheClockOfExpiry` in `test/knownbugs`, and `TestTimeDoesNotDependOnAFailedShard`.
