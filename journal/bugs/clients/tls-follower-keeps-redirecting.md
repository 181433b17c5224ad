# With TLS, a follower redirected 64 KiB of reads after one had timed out

**Found by** an independent test of the stock clients.

**How it showed.** 10 s after a pause of the leader, 174 reads in a row of ioredis with `scaleReads` failed with `Too many Cluster redirections`.

**Cause.** A follower redirects the reads that had arrived when its wait timed out. With TLS that offset is an upper bound, and it was never lowered. The offset of the input behind a forwarded write had the same mistake.

**Fix.** Both are lowered to the arrived input between turns, like those of redirects and throttled writes.

**Test.** `TestFollowerServesReadsWithTLSAfterOneHasTimedOut`, and `TestFollowerRedirectsALongPipelineWithTLSAfterAForwardedWrite` (removed in 95bd76b0) for the second offset, which is an estimate only while client memory is under pressure.
