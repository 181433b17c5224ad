# At a cutover or handover, a push passed the blocked clients

**Found by** an independent test with a recorded history.

**Cause.** The router sent each wait again when its own redirect arrived, and sent writes to the new leader meanwhile.

**Fix.** It records which node has queued each wait, and sends a write of the slot only to a node that has queued them all. A wait that cannot be queued delays them once, for 250 ms.

A push through another router, or on a direct connection, can still precede the waits. The new leader would have to learn of them from the former one, which a failover rules out, or delay all writes after each move.

**Cost.** After a move, the writes of a slot with blocked clients wait one more round trip, or a commit after a failover.

**Test.** `TestPushDuringAMoveOfItsSlotServesTheBlockedClientsFirst`.
