# After one stall, a router refused most writes to a distant shard without end

**Found by** an independent test of the core with delayed links. With a round trip of 160 ms, one stall of 1.5 s reduced 115 writes a second to 12 for as long as the load lasted. 0.5.0 has no such limit.

**Cause.** The limit of a congested stream grew only with a reply within 300 ms or a ping within 100 ms. That path has neither, and a full window renews its own expiry.

**Fix.** A ping is late only 100 ms beyond the stream's fastest reply. For a distance that grows later, replies within 600 ms raise the limit by one in each round trip. The finder's script recovered within 10 s.

**What remains.** A stream whose round trip grows by over 100 ms, and whose replies all take over 600 ms from then on, stays limited until it reconnects. Its leader usually hands over as degraded.

**Test.** `TestDistantStreamRecoversFromAStall`.
