# After the loss of its near follower, a shard committed one large write at a time

**Found by** an independent test of the core. With a round trip of 40 ms to the other follower, the shard committed 19 of 40 writes of 300 KB a second, and refused a fifth. Release 0.5.0 has the same code.

**Cause.** The limiter of large entries takes the latency above the lowest one for queueing. That minimum rose by 1/4096 for each commit, so the new round trip counted as a queue for many minutes.

**Fix.** Each commit behind at most 256 KiB moves the minimum a 32nd of the way to the mean. Commits behind a longer backlog do not, so a real queue is not absorbed. The finder's script then served 377 of 400 writes in the first 10 s, and all later ones.

**Cost.** None measured.

**Test.** `TestOnlyTheLatencyBehindALongBacklogCountsAsQueueing`.
