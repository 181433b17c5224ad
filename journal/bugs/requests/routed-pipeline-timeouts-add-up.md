# The timeouts of a routed pipeline added up, and go-redis resent it

**Found by** a tester of the router. During an outage of one shard, a long go-redis pipeline outlasted `ReadTimeout`, was resent, and applied twice on the other shards.

**Cause.** A deadline started when its command was parsed. Each further 1,024 commands or 2 MiB waited another 112 ms for the silent shard, and each blocking or cluster-wide command 1.8 s.

**Fix.** `pipelineTimer` subtracts a pipeline's stalls from the timeouts of its later commands, and refuses at once those for a shard that has timed out.

| Rejected rule (reasoned, not built) | Why |
| --- | --- |
| 1.8 s from arrival | The socket buffers hold seconds of a bulk load, which a healthy cluster would then refuse. |
| That, for go-redis alone | It would refuse a loader that has set a long `ReadTimeout`. |

A pipeline that outlasts its client's timeout at full speed is still resent, as with Redis.

**Test.** `TestOutageDoesNotMakeGoRedisResendAPipeline`, `TestStallsOfAPipelineShareOneTimeout` (removed in 19d61c25) and `TestBulkLoadMayOutlastTheRequestTimeout`.
