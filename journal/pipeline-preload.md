# Preloading a pipeline

While processors are spare, other goroutines run a connection's buffered commands and discard their effects, so its disk reads overlap.

## Problem

One connection with a pipeline of 512 completed 8,000 ops/s on full-size players (T24). It waited for each miss, for a commit after each 64 KiB of replies,
which are 20 operations, and saw only 16 KiB of its input.

## Options

| Option | Result |
| --- | --- |
| Execute different hash tags in parallel | Not built: the promise is the order within a slot, and the setting has four. |
| Predict the keys and fields, also of scripts (9b3f0560), on 16 goroutines | 14,300 ops/s at 88 µs. It does not cover iterators or the chunks of strings. |
| That for writes, and dry runs for reads | 16,400 at 103 µs |
| **Dry runs**, with 256 KiB of input and 2 MiB of replies | 13,800 at 132 µs |

These are single runs on a host that withheld much CPU time, so they rank nothing. Dry runs need no knowledge of any command, and cost only spare CPU time.
On a quiet host they gave 24,600, 21,900 and 23,200 ops/s against 9,000, 7,900 and 8,300 for e1a1a4f6, alternately. Redis gave 48,900.
The three parts were not measured separately.

## The limit

The target of 33,000 is missed. In a profile the connection's own goroutine took 30 µs an operation, which alone allows 33,000. It also waits for each commit and for
the client's next burst. The first routed version completed 5,500; [leader-cpu.md](leader-cpu.md#one-pipeline-through-a-router) has its next steps.

## Through a router

A trace of each batch showed two things. A slot took three commits for a pipeline of 512: for the first 16 KiB that the router had read, for the next 60 KiB, and for the rest.
And 60 to 80% of a batch's run was the wait for the disk in spite of the preload. The code had two causes for that: the first slot's job could take all 16 goroutines, and a job that had found none, or had ended, was never started again.

One build with a switch for each change ran on a quiet machine, for 3 s each, in two different orders.

| Variant | Thousand ops/s | Leader, µs |
| --- | --- | --- |
| None | 17.9, 15.9 | 117, 144 |
| **(a)** Up to 8 goroutines for each slot and 32 for the node; a miss starts a job again | 19.3, 18.8 | 123, 123 |
| (b) The router reads all waiting input before it sends a batch | 17.6, 15.2 | 123, 151 |
| a and b | 21.0, 17.9 | 112, 144 |
| And requests of 240 KiB | 20.3, 17.4 | 126, 138 |
| And of 1,024 commands | 21.5, 20.7, 22.6 | 118, 113, 101 |
| And 900 KiB of read results, with six running requests | 19.1, 18.7 | 133, 133 |
| Directly | 21.8, 22.5 | 93, 92 |

**Only (a) is kept.** The earlier figure of 9,000 to 12,000 was that of a loaded machine, where no variant differed from another. I had expected the three commits to be the limit, but they take 1 to 3 ms each in a cycle of 28.
Batches of 1,024 commands gain about 13% more, but one of short scripts can run for a quarter of the request timeout, which counts as an outage. With halved timeouts, a healthy long pipeline of go-redis was refused
(`TestOutageDoesNotPushAPipelineBeyondTheDefaultTimeoutOfGoRedis`). The commit "Send a slot's part of a pipeline in one batch, for comparison" has them with (b).

| Leader's profile with all changes, on a loaded machine | % |
| --- | --- |
| Dry runs, with their misses | 38 |
| The real runs | 28 |
| Compaction and checkpoints | 17 |
| Proposal, log and apply | 7 |

At 113 µs, 33,000 ops/s would take 3.7 of the 4 cores without a pause. But the client sends nothing until its last reply, and the slowest slot decides when that is: in the trace, runs took 1 to 17 ms, and the longest had a login,
whose reads are sequential. The prototype took 30 µs, and the roofline is 15. Closing the gap needs commands that resume after a miss instead of running twice.
