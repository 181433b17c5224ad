# With ioredis's scaleReads, a read overtook a write in a long pipeline (partly fixed)

**Found by** an independent check of [the fix for short pipelines](pipeline-read-overtakes-write.md).

**Cause.** A follower redirected a write with over 2 KiB of input behind it. ioredis resends a later read to a follower, beside that write.

**Fix.** The follower also forwards a write if a read follows in its input buffer of 16 KiB. If it must redirect the write, it refuses the slot's reads with `UNAVAILABLE` until the connection has no input left, or after 1 s no incomplete command.
`ASK` for those reads kept the order, at a cutover too, but ended the client's process in `TestNodeClients` when the leader was killed: ioredis does not handle the rejection of its `ASKING`.
So the reordering remains at a cutover, and for a pipeline that reaches a former leader, which cannot see that the client reads from followers.
Cost: each forwarded write waits for its own commit.

**Test.** `TestReadInALongPipelineOfIoredisOvertakesNoWrite` in `internal/server`. `read_overtakes_write_after_cutover` in `test/knownbugs` shows the remainder. Valkey Cluster 9.1 reorders that pipeline too, even without a cutover.

Both rules were [later limited](mixed-pipeline-times-out-on-follower.md) to reads of a written key.
