# A follower redirected a large transaction that read the TTL of a key being written

**Found by** an independent test of the commands.

**Symptom.** `MULTI`, `HGETALL` of 300 KB, `TTL`, behind 200 `GET`s of a pipeline, got `MOVED` in 20% of the tries while two clients wrote the hash.

**Cause.** A [TTL needs the state at the read barrier](../requests/follower-ttl-too-high.md), which the whole pipeline shares. After a later write the follower forwarded the read, and a forwarded reply is limited to 256 KiB.

**Fix.** If forwarding fails, the follower runs the read after a new barrier, up to 16 times within 1 s.

**Test.** `TestFollowerTakesANewBarrierForAReplyThatIsTooLargeToForward`.
