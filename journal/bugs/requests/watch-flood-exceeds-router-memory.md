# A flood of large `WATCH` commands took a router beyond four times its client memory

**Found by** an independent test of the limits. 200 connections that each watch 12,000 keys and commit took a router with `--client-memory 64MiB` to 288 to 484 MiB.

**Cause.** There were two. A heap profile had 63 MB in the maps of watched keys, which alone filled the budget, and another 30 MB in the uncharged copies for `EXEC`. The live heap was so close to the runtime's limit that collections ran continuously.
Also, the flood makes 500 MB of garbage a second, mostly for commands that are then refused. `GODEBUG=gctrace=1` showed a mark phase of 674 ms with 0.06 ms of assists, in which the heap grew from 165 to 704 MB.
That fits the runtime's limit on the CPU time of the collector, above which allocations no longer assist it. Charging the copies alone had been tried, and gave 216, 206 and 405 MiB.

**Fix.** Watched keys count three times beyond 16 KiB, and not only beyond 896 KiB. While the heap is above its limit, a connection waits for a collection before it reads more of a large command. It waits on a goroutine of its own.

At a load average of 130 on 32 cores, the peaks were 921, 329, 270 and 348 MiB before, and 226, 230, 232 and 231 MiB after. The longest `INCR` of another client fell from 2.4 to 1.4 s.

**Cost.** Fewer large watches fit the budget together. With the smallest budget, one connection can watch about 19,000 short keys instead of 27,000. Each read of a large command measures the heap.

**Test.** `TestWatchedKeysAreChargedWithTheirCopies`, `TestLargeCommandWaitsForACollectionAboveTheHeapLimit`. No test asserts the peak, which depends on the machine's load.
