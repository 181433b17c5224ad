# A move that could not end kept a repair from ending

**Found by** an independent test of replication and disks.

**Symptom.** B was moving to a spare with a full disk when C died. The spare that replaced C got all data but no vote, so the shard stopped when B failed too.

**Cause.** One joint change replaces all retiring voters, and waits for every spare.

**Fix.** Once the repair's spare is ahead, the shard's leader lists B again instead of its spare, until C is removed.

**Cost.** The move's transfer starts over.

**Limit.** The repair still waits if its spare shares a machine or zone with B, which would then have a quorum. Replacing the stuck spare ends the wait.
No order of changes helps without such a spare. Only two machines then hold the data, so three working voters give one machine a quorum, whose loss would lose acknowledged writes.
Exchanging B for the repair's spare leaves two working voters on the same two machines.
`stuck_move_blocks_repair_on_its_machine.py` is the expected failure. The group of controllers has no such reordering.

**Tests.** `TestStuckReplacementBlocksNoRepair`, `TestRepairPrecedesASlowerMoveIfThePlacementIsSafe`.
