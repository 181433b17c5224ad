# Device reads

## Problem

With tag locks, any number of commands can miss at once, and their reads share the device's queue with the log's `fdatasync`. Yet a
leader was a quarter idle while overloaded: a `pread` keeps its Go processor until `sysmon` notices, and that thread has 500 µs of
timer slack ([go-scheduler.md](go-scheduler.md)). A cold login also read its 37 blocks one at a time.

## Options

| Question | Options | Choice and reason |
| --- | --- | --- |
| Where to limit | Pebble's `LoadBlockSema`; the file | The file. The semaphore would queue page cache hits behind misses, and misses read-ahead and our own readers. |
| How to recognize a miss | `RWF_NOWAIT`; `cachestat` | `cachestat`, because newer kernels start the I/O of a `RWF_NOWAIT` read. It costs 2 to 6% of a busy leader's CPU. Kernels before 6.5 get `RWF_NOWAIT`; that branch was not run. |
| The depth | fixed; by latency | By latency. At 3,000 operations a second a depth of 32 is a queue of 11 ms, while a local disk needs that depth. |
| How to wait | block; hand the processor off; start the read and yield | Yield, and hand off only if the data is still missing. |

The read path has since changed; see [full-size-capacity.md](full-size-capacity.md#changes).

## Results

Separate machines, mixed shapes, closed loop, alternating, in ops/s. The same binary varies by 40% there.

| Variant | Runs |
| --- | --- |
| plain `pread` | 13,900 |
| hand the processor off (commit 1c34e2a) | 13,100, 12,100, 10,200 |
| start the read and yield | 16,100, 16,900, 13,400 |
| the same with `GOMAXPROCS=6` on 4 cores | 15,500, 14,500 |

My guess that handing off would gain was wrong. Each handoff wakes a thread and later parks one, and the processor idles until a
virtual core has woken. On a busy node the run queue is longer than the device's latency, so one yield is enough.

A device read costs 67 µs of kernel and hypervisor time here. That is now the largest cost of a miss.

## A disk capped at 3,000 operations a second

All three replicas capped, hash shape, one run each unless stated.

| Load | With this package | Without |
| --- | --- | --- |
| 3,000 ops/s: p50, p99, maximum in ms | 7.7, 19, 47 | 6.9, 15, 30 |
| 3,000 ops/s right after a restart with an empty page cache, three runs | no failure | 3, 1 and 1 purchases exceeded the script time limit of 1 s |
| closed loop: ops/s, p99, mean sync of the log | 6,741, 105 ms, 0.88 ms | 6,664, 110 ms, 0.98 ms (only the limit removed) |

**The limit on depth showed no gain on this device.** The latencies (p50 15 ms, p90 92 ms) suggest a cap that grants its budget every 100 ms.
Once reads have spent it, a sync waits for the next period whatever the depth. Only a limit on the rate could reserve a share for the log; it was not
built. So the controller that moved the depth between 4 and 64 by latency was removed (aad648a has it), and the depth is fixed at 32. The gain after a restart probably comes from the
wider reads, which load a table's index with three requests instead of about fifteen.

## The limit and the handoff are removed

Variants of one running leader alternated every 0.5 s, 45 times each ([method](storage-cpu.md#method)). The standard error is 350 ops/s.

| After a miss | ops/s | µs of the machine |
| --- | --- | --- |
| limit, yield, hand the processor off (e6dd6b0) | 15,029 | 218 |
| no limit | 15,000 | 219 |
| **no limit, yield, plain `pread`** | 15,788 | 212 |
| the same without `readahead`, which only older kernels need | 15,603 | 212 |
| plain `pread` at once | 11,790 | 229 |

So the yield is the whole gain, and c1b25a7 removed the limit, `cachestat` and both uses of `go:linkname`. The scheduler's workers now bound the
reads in flight. With the leader's disk capped at 3,000 operations a second, a closed loop completed 6,368 and 8,010 ops/s without the limit and
7,214 and 7,725 with it, at a p99 of 107 to 136 ms. A third run of each was lost, because the script did not wait for the restart on that disk. A device
with a latency of milliseconds and no cap was not available.

A leader still idles for 15% of a closed loop, and I suspected reads that block after their one yield. With the scheduler and 1,024 connections, one yield
gave 16,354 ops/s, up to 5 gave 16,203, up to 101 gave 16,452, and six processors on four cores 16,825 (standard error 350). None was kept.
