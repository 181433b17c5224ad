# The durability marker proved a copy of a paused node

**Found by** an independent test of the fixes of restarts. Release 0.5.0 has it too.

**How it showed.** A copy of a paused node's directory started in a second container, with the host's `/dev/shm` and the same advertised address, and acknowledged a write. The paused process later voted with its old log, and the write was lost.

**Cause.** Only the data directory was locked. The copy started by the marker, so no resumption count rose, and nothing fenced the original.

**Fix.** A process holds an `flock` on its marker from before it reads it. A locked marker proves nothing, so the copy needs the other voters, raises the count and replaces the file. The lock is on the marker itself: a separate lock file would stay with the first process, and leave the second unprotected once that had ended.

**Cost.** A start waits up to 1 s for the lock, in case its predecessor is exiting. A paused process of release 0.5.0 or earlier holds no lock, so its copy is still proven.

**Test.** `TestDurabilityMarkerOfAnOpenLogProvesNoCopy` and `TestOpenWaitsForTheExitOfThePreviousProcess` in `internal/raft/raftlog`.
The expected failure of what remains is `copy_of_paused_0_5_node_loses_write`.
