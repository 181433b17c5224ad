# A spare whose stop was reserved could join a shard

**Found by** reading the code.

**How it showed.** `shard add` used a spare for which `ok-to-stop` had just passed. Two such stops would cost the shard its quorum.

**Cause.** The choice of spares ignored reservations, and the check of a spare covers no shard.

**Fix.** A reserved spare is unusable for repairs, replacements and new shards. Cost: they wait for its restart or the end of the reservation.
A reservation still does not postpone the repair of a replica that stays down, because its shard has only two copies meanwhile.

**Test.** `TestReservedSpareJoinsNoShardUntilItsRestart`.
