# Two kinds of old disk cannot be detected (open)

**Found by** the design of the recovery (`raft-recovery.md`).

**A machine that is restored with its memory.** A is cut off, and B's machine is saved. In one history B is then only paused. In the other, B and C commit a write, C dies, and B returns to the saved state.
Every bit that A and B hold is the same in both. They are a majority after one pause and one failure, so they must serve in the first, and they lose the write in the second.
A counter of the hypervisor would differ, but Linux gives a process none that it can rely on. A witness outside the shard would have to confirm each commit that lacks a replica.

**Two old disks.** A and B commit a write that C never gets, and both return to disks from before it. No process then has a trace of the write. If C has it, nothing is lost:
without their markers A and B wait for its position, and vote only for a log that reaches it.

**Test.** `restored_marker_proves_old_disk` is the expected failure of the first.
`two_old_disks_lose_write` is that of the second. `trusted_copy_loses_write` shows one old disk after a false `trust-disks`.
