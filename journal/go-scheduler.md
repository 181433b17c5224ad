# The Go scheduler's share of a commit

## Problem

At 30,000 ops/s on two shards the six nodes used 135 µs of CPU an operation, four of their six cores, so
requests queued for a core and every tail figure (T1, T3) suffered. A profile of the six cores, kernel included,
was 63% busy: 14 points in `runtime.schedule`, 5 in `sysmon`, 5 in waking threads. Command execution was 4.

All figures below are from a shared machine with other load on its other cores and its disk; runs alternate.

## What did not work

**Fewer processors.** The guess was that spinning threads scale with GOMAXPROCS. One run each:

| GOMAXPROCS | CPU µs an operation at 30,000/s | p50 ms | SET/s, 256 connections |
| --- | --- | --- | --- |
| 6 | 139 | 1.95 | 78,000 |
| 3 | 128 | 1.67 | 80,000 |
| 2 | 129 | 1.87 | 55,000 |
| 1 | 111 | 2.90 | 28,000 |

The saving is under 10% until there is one processor, and then fdatasync blocks it. An adaptive GOMAXPROCS was
not built.

**Proposing the next batch before waking the previous batch's connections.** The guess was that 128 woken
goroutines delay the next entry. SET/s in thousands: 87, 100, 92 before; 93, 87, 86 after. Reverted.

## What worked: timer slack

A replica goes idle and busy about 1,500 times a second. Each time, the first system call wakes `sysmon`, which
restarts its polling at 20 µs, and on a virtual machine each poll is a timer exit. Separately, a thread that
steals a just-readied goroutine sleeps 3 µs first, and the default 50 µs of timer slack lands on the commit path.
Neither is configurable in Go, but Linux has a slack for each thread. Changed on one running cluster, three rounds:

| Slack: sysmon, others | CPU µs at 30,000/s | p50 ms | SET/s in thousands |
| --- | --- | --- | --- |
| 50 µs, 50 µs (default) | 136, 139, 133 | 1.77, 1.68, 1.63 | 90, 88, 89 |
| 1 ms, 50 µs | 117, 108, 115 | 1.47, 1.24, 1.50 | 98, 97, 85 |
| 1 ms, 1 µs | 118, 109, 117 | 1.44, 1.27, 1.58 | 97, 118, 103 |

So the monitor's slack saves the CPU, and the workers' slack gains the throughput. The node now sets 500 µs and
1 µs itself. Old against new binary: 91, 99, 104 against 114, 102, 121 thousand SET/s; 176, 173, 177 against
142, 146, 140 µs at 15,000 ops/s on one shard; GET unchanged within the noise.

## Costs

- Setting another thread's slack needs CAP_SYS_NICE, which the systemd unit grants. Without it the node runs as
  before. `prctl` needs no capability but reaches only the calling thread, and no Go code runs on `sysmon`.
- `sysmon` also takes processors back from blocked system calls. With fewer than four the slack stays unchanged.
- It relies on `sysmon` being the second thread. If that changes, one worker gets the long slack; nothing breaks.

## Second round: wakeups for each commit

At 15,000 ops/s on one shard, 1,700 rounds a second cost the leader 810 µs and 14.6 context switches each, and a follower
250 µs and 5.8. A wakeup costs about 30 µs here. The floor is three for a follower (receive, write, flush), and four for
the leader plus one for each request that finds it idle.

Idle machine, ext4, half writes, three alternating runs; CPU µs an operation for three replicas:

| Build | CPU µs | p50 ms | Follower's switches a round |
| --- | --- | --- | --- |
| 77fc1be | 141, 145, 140 | 1.19, 1.23, 1.05 | 5.8 |
| A follower wakes its apply goroutine once for 16 entries | 125, 134, 124 | 1.09, 1.16, 1.05 | 4.6 |
| One goroutine waits for a commit and writes all replies, instead of up to twelve | 119, 130, 130 | 1.08, 1.18, 1.14 | |
| A follower waits in `poll`, outside the runtime's poller | 120, 124, 125 | 1.12, 1.10, 1.09 | 3.5 |

The reply group gains nothing at this load. At 256 connections in a closed loop the first two changes gave 135, 134, 137
against 96, 137, 130 thousand SET/s. The blocking read also lets `sysmon` back off, from 1.4 wakeups a round to 0.1,
provided that the reader yields before the runtime would preempt it. An idle follower returns to the poller, because
`sysmon` would otherwise poll for 10 ms after each heartbeat. Under TLS, peer messages are now written inline too;
that was not measured.

What did not work:

- **Blocking reads on the leader.** On a disk they saved 10% of its CPU, on tmpfs nothing, and at saturation they lost
  7% of the throughput ([write-path.md](write-path.md)): the goroutines that a reader wakes stay queued on the processor
  that it keeps. Yielding after each hand-off cost another 5% of the leader's CPU.
- **4 ms of slack for `sysmon`**: 0.9 instead of 1.1 wakeups a round, one run.
- **Two processors**: 167 against 152 µs, one run.

With one processor the leader needs only 400 µs and 3.1 switches a round, because requests accumulate while it
syncs. But p99.9 was 16 ms, and background work would share that processor. An own poller that pauses during the sync
would get a part of this. I estimated 18% less CPU for 15% more latency, no better than simply delaying rounds, and did
not build it.
