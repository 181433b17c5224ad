# After a handover for a stalled disk, the former leader invalidated and redirected nothing (partly fixed)

**Found by** an independent test of the core with disk faults.

**Symptom.** 100 clients read cold keys when the leader's disk stalled. 20 s after the handover, it had sent no `invalidate` for a changed key, and no `MOVED` for a `BLPOP` or a new `GET`.

**Cause.** The blocked reads held all workers, and pushes and redirects need one.

**Fix.** Once a read of a table has [been open](../replication/stalled-reads-keep-leader.md) for 1 s, a node that does not lead doubles its limit of workers. Its follower reads go to the
leader meanwhile, so the new workers do not reach the disk. All three messages then arrived in two of two runs.

**Cost.** The messages can be 2 s late. A connection whose own request waits for the disk, or for a lock that such a request holds, still gets nothing until the stall ends, unless it has [a cache](cache-stale-behind-stalled-request.md).

**Test.** `TestRequestsRunBesideStalledWorkers` (removed in 6db0dc08), now `TestRequestsRunBesideThoseThatWaitForAStalledDisk`, and `TestStalledStoreLeavesFollowerReadsToTheLeader` failed without their parts of the fix. The whole case needs a file system that stalls, and has no test.

**Still open.** The known bug `request_waits_for_stalled_disk` shows the connection that gets nothing. It blocks the reads of tables with fanotify, and passes with a message on a kernel without permission events.
