# A router refuses the rest of a long go-redis pipeline after a failover (open)

**Found by** an independent test of clients. With a `ReadTimeout` of 60 s, about 187,000 commands got `UNAVAILABLE` from 4 s on. Release 0.5.0 ran them.

**Cause.** The [rule that keeps go-redis from resending a delayed pipeline](outage-pushes-pipeline-past-timeout.md) assumes the default timeout.

**Why it stays.** Two clients send the same pipeline and meet the same failover, one with 5 s and one with 60 s. Their handshakes and bytes are equal until the first closes its connection at 5 s.
By then it has decided to resend, so the router must choose earlier, and alike for both. Finishing applies the first client's writes twice. Refusing gives the second errors that are safe to retry.

| Idea (reasoned, not built) | Why not |
| --- | --- |
| Spare a pipeline that would outlast the default even without the fault | Its length is hidden in the socket buffers, and go-redis has 5 s for the write and 5 s more for the read. A wrong estimate repeats writes. |
| Read all input early, so that the read timeout starts sooner | It shortens the time of default clients. |
| Count the 5 s from the end of the client's write | That end is hidden in its send buffer and in any balancer, and the write has a timeout of its own. |
| Spare a client that has once waited for over 10 s | Clients with different options share an address, above all behind a balancer. |
| Recognize the resent pipeline | Behind a balancer it reaches another router. |

**Test.** `long_go_redis_pipeline_is_refused.py` in `test/knownbugs`. `DisableIdentity` turns the rule off.
