# An ioredis subscriber received nothing after its shard had lost the quorum

**Found by** an independent test of the stock clients, with both followers paused for 9 s.

**Cause.** Its new `SSUBSCRIBE` got `UNAVAILABLE`, which it takes for a permanent error.

**Fix.** That refusal has the prefix `CLUSTERDOWN`, after which it retries. Its subscribers' connections carry no writes.

**Test.** `TestRefusedSubscriptionOfIoredisGetsClusterDown` in `internal/server`.
