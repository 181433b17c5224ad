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
