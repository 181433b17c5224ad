# With ioredis's scaleReads, a long pipeline of reads and writes timed out

**Found by** an independent check of [the earlier fix](read-overtakes-write-in-long-pipeline.md), which caused it. 500 `GET` and 500 `INCR` of different keys took 1.2 s in a healthy cluster.

**Cause.** The follower forwarded every write that any read followed, and waited for each commit.

**Fix.** In a long pipeline it forwards writes only up to the last one whose key is read afterwards, and refuses only reads of a key whose write it has redirected. That pipeline took 0.2 s.
Cost: a pipeline that reads the keys of hundreds of its writes still waited for each commit, until [a later fix](forwarding-waits-for-each-commit.md).

**Test.** `TestLongPipelineOfIoredisOnDistinctKeysIsRedirected` in `internal/server`.
