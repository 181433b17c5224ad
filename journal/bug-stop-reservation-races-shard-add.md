# `ok-to-stop` and `shard add` can both succeed for the same spares (open)

**Found by** an independent check of [the earlier fix](bug-reserved-spare-joins-shard.md), in 5 of 39 attempts that started within 4 ms of each other. The two stops cost the new shard its quorum.

**Cause.** The choice of spares reads the reservations without `reservationMutex`, before its commit.

**Fix.** None was tried yet.

**Test.** The known-bug script `stop_reservation_races_shard_add`.
