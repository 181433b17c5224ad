# Two callers could reserve the stop of the same machine

**Found by** an independent test of the operator's tools on real processes. Two copies of the restart loop both passed for the first machine, and then stopped two replicas of a shard.

**Cause.** The check ignored reservations of the processes that would stop.

**Fix.** A reservation waits for an earlier one of the same process. A random holder ID, stored from cluster version 4 on, keeps a repeated call from waiting for itself.
The cost is that a loop that is run again after a failure waits for its earlier reservation.

**Test.** `TestReservationHasOneHolder`.
