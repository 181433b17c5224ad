# Two live processes on one host both got the tokens of one clean stop

**Found by** an independent test of the fixes of restarts. No release had it.

**How it showed.** The first process after a clean reboot was paused in its recovery. A copy of the stopped directory started on that host at the same advertised address, acknowledged a write and died. The first process then resumed too, and voted without that write.

**Cause.** Every process that opened a log with the record got the kept incarnation. That assumed that the previous process had ended, as it has in the model and the simulation.

**Fix.** A process holds an `flock` on the file of its incarnation. One that cannot take it replaces the file with a new incarnation, as on another host, and so contests the tokens. The lock precedes the read, and a comparison of inodes follows it, so a pause between these steps changes nothing.

**Cost.** The second process waits 1 s for the lock, in case the first is exiting. The model and the simulation still run one process at a time.

**Test.** `TestOpenLogsNeverShareAnIncarnation` in `internal/raft/raftlog`.
