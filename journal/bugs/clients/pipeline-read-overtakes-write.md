# With ioredis's scaleReads, a pipeline's read overtook its write

**Found by** an independent test of the stock clients. In 87 of 200 pipelines of `GET`, `INCR` and `GET`, the last read missed the write.

**Cause.** ioredis sends such a pipeline to a follower, and resends each redirected command on its own: the write to the leader, and the read to a follower.

**Fix.** A follower forwards the writes of ioredis to its leader. Forwarding all of them, one commit at a time, made a pipeline of 2,000 writes time out in an independent check. [Long pipelines](read-overtakes-write-in-long-pipeline.md) needed another fix.

**Test.** `TestFollowerForwardsTheWritesInAPipelineOfIoredis` (removed in 95bd76b0) in `internal/server`.
