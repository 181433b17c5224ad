# Two repairs overfilled the disk that their spares shared

**Found by** an independent test of the operator's tools.

**Symptom.** The second transfer repeated without end, and another shard on that disk refused all writes.

**Cause.** Each shard was compared with the free space of one spare, without other transfers and without the reserve.

**Fix.** Nodes report their file system and their reserve. The planner and its forecast charge running and planned transfers to that disk. Nodes of earlier releases count as sharing their machine's disk.
That alone failed, because the second spare's last heartbeat predated the end of the first transfer. So a disk has the lowest free space that any of its nodes reports, and a replica counts until it has reported its vote.

**Cost.** A running transfer counts in full although it has already used part of the space, so a move that just fits waits for its end. `replica replace` checks only its own transfer.

**Test.** `TestTransfersFitOnTheirDiskTogether`.
