# With ioredis's scaleReads, DEL overtook the GET before it

**Found by** an independent check of [the earlier fix](mixed-pipeline-times-out-on-follower.md). A pipeline of 40 pairs of `GET` and `DEL` returned null for up to 15% of the values that it deleted. 0.3.0 does so too.

**Cause.** A follower redirected the pipeline, and ioredis resent the reads and writes to different nodes. The follower considered only a read that follows a write.

**Fix.** It forwards the pipeline for either order. If it has had to redirect the read, it refuses the write with `UNAVAILABLE`. Cost: that error, in pipelines above 16 KiB.

**Test.** `TestWriteInALongPipelineOfIoredisOvertakesNoRead` in `internal/server`.
