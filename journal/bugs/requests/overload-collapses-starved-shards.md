# Starved shards and routers collapsed instead of refusing the excess

**Found by** an independent test of load and overload, with 60 nodes on one core, and by [a run on 300 machines](../../where-the-time-goes.md) in which one router lost its CPU time.

**Cause.** A node times a request from its read, so the wait in a socket or in the router counted toward no limit. Requests ran after their router had given them up. Each late write added a fence,
which the router cancelled and sent again at the deadline. [Relays](slow-leader-causes-relays.md) then kept the shards overloaded.

**Fix.** A router [limits the open requests](../../../docs/design/shard-streams.md#congestion) of a stream whose replies and pings are both late, and refuses the others after 400 ms.
It sends no write that lacks the time for a round trip. An abandoned write keeps its open fence, and later fences of such writes obey the limit.

| Rejected | Why |
| --- | --- |
| A fixed limit | A healthy stream needs thousands of open requests, and a starved one manages about ten. |
| The latency of replies alone | Slow disks and a locked key would limit a stream whose load is not the cause. |
| Growth with each reply within 600 ms | It doubled the latency to 1.2 s, and 2 of 10 runs of the test had unknown outcomes. |
| Two round trips left for a write | After a pause of 1 s it refused a write that had its whole timeout. |

**Result.** The finder's script served 15 and 91 operations a second at the end of its overload before the fix, and failed requests for over 23 s after it. With the fix it served 10,301 and 7,863, and recovered within 2 s.
Other work loaded the machine unevenly, and hid [a second cause](moved-reads-multiply-overload.md). `UNKNOWNOUTCOME` fell from 24 and 28% of the errors to 7 and 14%.

**Cost.** A ping every 50 ms at most on a stream with late replies. After a pause of over 600 ms, the limit needs a few round trips to grow.

**What remains.** A stream has no limit until its first late reply, so the first seconds of a sudden overload still have unknown outcomes. Slots do not take turns in the router's queue.
The limit made [a starved router](congestion-limit-collapses-starved-router.md) worse, until it discounted the router's own delay.

**Test.** `congestion_test.go` in `internal/shardclient`.
