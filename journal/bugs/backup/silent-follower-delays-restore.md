# A silent follower delayed each part of a restore

**Found by** an independent test of the operator's tools.

**How it showed.** The check of 300 MB took 60 s, and the fence about 15 s longer.

**Cause.** Each part asked the same follower first, and the compaction after the deletion waited for it too.

**Fix.** A replica that has failed is asked last. If it has not reported its disk either, it is not awaited.

**Test.** `TestCheckAsksAFailedReplicaLast`.
