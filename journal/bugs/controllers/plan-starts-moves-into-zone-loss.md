# A plan started migrations in the first seconds of a zone's loss

**Found by** a zone's loss with 240 shards on 60 machines. In four runs the plan started 11 to 82 migrations after the fault, on survivors that had just taken over the zone's leaders.

**Cause.** A plan paused only once the nodes were marked down, after about 5 s.

**Fix.** A plan starts nothing while the replicas that are overdue, or that a new leader of the controllers has not heard, would be a mass failure.
Marking nodes down sooner was rejected, because that timeout prevents false outages. Skipping each shard with an inactive member would let one failed link block a plan for good.

**What remains.** If the controllers' leader survives, moves can start for about 1.5 s. [The runs](../../zone-loss.md) have the effect.

**Test.** `TestNoMoveStartsBeforeALostZoneIsMarkedDown`.
