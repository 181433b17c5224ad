# After a large request's timeout, a router refused the connection's next request

**Found by** an independent test of the core. A `SET` of 3 MiB timed out at a paused shard. After the shard's return, a `GET` on that connection got `UNAVAILABLE` within 1 ms. Release 0.5.0 has it.

**Cause.** The router reads nothing while 2 MiB are queued, so a stale readiness event counted as waiting input, and the `pipelineTimer` kept the timeout. No later round ended the pipeline.

**Fix.** A connection that releases its workspace without buffered input ends its pipeline. The finder's script passes.

**Test.** `TestIdleConnectionKeepsNoTimeoutOfItsLastPipeline` (removed in 19d61c25). It sets that state directly, because three large timeouts on virtual time produced no stale event.
