# Results of writes above a router's client memory were lost (partly fixed)

**Found by** a review of the documented limits. Concurrent `GETDEL` commands whose replies together exceeded `--client-memory` deleted their values and lost them, even if every client read at once.

**Cause.** The results fill the budget, and each further one is streamed, for about 2 MiB. The router dropped a result a quarter above the budget, which is room for two streams at 16 MiB.
Also, a client whose socket was full got 50 ms above three quarters of the budget, and no time a quarter above it. A client that reads exceeds that.

**Fix.** The results of writes may exceed the budget by half, or by 32 MiB. Up to there their clients have the documented second. Beyond it they have 50 ms, and 32 MiB later a result is dropped.

Lost values, in two runs before and three after the fix, on a busy machine:

| Budget | Clients | Reading | Before | After | With the node's window (one run) |
| --- | --- | --- | --- | --- | --- |
| 16 MiB | 12 of 8 MiB | at once | 7, 7 | 0, 0, 0 | 0 |
| 16 MiB | 12 of 8 MiB | 10 MB/s | 11, 11 | 0, 0, 0 | 0 |
| 64 MiB | 20 of 8 MiB | 5 MB/s | 14, 15 | 7, 0, 0 | 0 |
| 64 MiB | 60 of 3 MiB | 2 MB/s | 14, 5 | 0, 11, 0 | 0 |
| 512 MiB | 100 of 8 MiB | 2 MB/s | 35 (one run) | 0, 0, 0 | 0 |
| 16 MiB | 12 of 8 MiB | after 3 s | 11, 11 | 9, 9, 9 | 2 |

**Tried.**

- The whole second up to the drop. Beside 500 clients that sent `GETEX` and did not read, another client then lost 11 of 146 and 9 of 219 results, and none before. With the last 32 MiB at 50 ms, it lost none of 1,518.
- On top of that attempt, the node kept a reply in its window while that had no credit, so that further writes waited before their commit (the last column).
  Two clients that do not read then fill the window: beside the flood with values of 5 MB, all 8 writes of the other client were refused. The node also cannot tell a full router from a long round trip.

**Cost.** With `--client-memory 64MiB`, such a flood takes the process to 209 MiB instead of 184. Large reads get `OOM` for as long as slow clients keep the budget exceeded.

**What remains.** The limit has moved, at the default from a few streamed results to about 128. A client that pauses for over a second under pressure is still disconnected, because it would otherwise deny memory to all others.
A whole fix needs the size before the commit: the node refuses the write with the size of its reply, and the router reserves that and sends it again. That changes the protocol, and adds a round trip to each such write.

**Test.** `TestResultsOfWritesAboveClientMemoryReachClientsThatRead`, `TestUnrepeatableReplyHasLongerStallTimeout`. The expected failure `result_above_client_memory_is_lost` has clients that pause for 3 s.
