# After one burst, a source with a distant quorum refused writes until its migration ended

**Found by** an independent test of the core. The [short backlog before a cutover](cutover-waits-behind-backlog.md) had caused it. With a round trip of 160 ms after the loss of the near follower, over half of 200 writes a second were refused.

**Cause.** The limit aimed at twice the lowest latency of the leader's term, which still described the lost follower. Every commit missed that, so the limit stayed at 256 KiB for each round trip.

**Fix.** It aims at a quarter more than the recent latency behind a short backlog, and at least 50 ms. At the lowest limit that is measured all the time, so the limit recovers. The finder's script then had 32 refusals, all in the first 10 s after its burst.

Half more was too much: on disks of 4 MiB/s, one migration between overloaded shards paused for 625 ms, and another did not end within 90 s.

**Test.** `TestLimitRecoversFromABurstIfTheLatencyIsThatOfADistantQuorum`.
