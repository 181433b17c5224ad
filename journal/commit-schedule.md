# When to propose a batch: overlap on a slow network, pacing on a fast one

## Problem

With one batch in flight a request waits for half a commit and then for its own. And at the user's mean load of 6,250
ops/s an operation cost 250 µs of CPU time on loopback and 125 to 155 µs on separate machines, against 35 µs at saturation.
Both follow from the number of commits a second, in opposite directions.

All figures are for one shard and `slotkv bench --workload mixed --rate 6250 --connections 256` with cached keys. CPU time is
that of three replicas. The virtual machines have 4 cores and TLS between the peers. Their hosts were busy: the median TCP handshake from
the client took 1.8 to 5.4 ms from run to run, so it is given beside the latencies. Reads and writes differed by less than 0.15 ms.

## Where the CPU time goes

| Process | Cost | Shares |
| --- | --- | --- |
| Follower | about 350 µs and 7 context switches a commit | log write and fdatasync 37%, `sysmon` 15%, receive 14%, scheduler 11%, send 10% |
| Leader | 75 to 115 µs and 1.8 context switches an operation | scheduler 28 to 40%, own log 13 to 17%, client sockets 11%, commands 10%, proposing 6 to 10%, `sysmon` 6% |

No part dominates. A commit costs about 1 ms on the three replicas together, so only fewer commits save much.

## Depth and interval (separate machines, one run each)

| In flight, interval | p50 ms | CPU µs |
| --- | --- | --- |
| 94888bb, before and after the series | 6.0, 8.5 | 135, 149 |
| 1 | 5.3 | 129 |
| 2, 1.2 ms | 4.2 | 156 |
| 4, 0.8 ms | 4.4 | 217 |
| 8, 0.4 ms | 6.5 | 244 |
| 8, none | 5.6 | 265 |

The machines slowed down during this series, but more than two gained nothing at this round trip in any case. So batches are spaced evenly, two to a
commit's latency, and up to four as the round trip grows. Arrivals trigger the proposals, because a Go timer is rounded up to 1 ms.

Latency alone cannot tell a long round trip from a busy CPU or a slow disk, where a second batch
[lost 18%](request-path.md#batches-in-flight-two-was-a-wrong-guess). A quorum round, up to ten times a second, measures the network by itself.
The first version overlapped whenever it took 0.5 ms. On overloaded hosts that cost 40 µs for a gain of 5 to 10%, so
overlap now also ends when a commit takes more than three round trips.

## Pacing (loopback, six cores, ext4, idle machine, three alternating runs)

| Least interval | CPU µs | p50 ms | At 30,000 ops/s: CPU µs | p50 ms |
| --- | --- | --- | --- | --- |
| 94888bb | 251, 251, 244 | 1.18, 1.16, 1.14 | 67, 67, 66 | 1.30, 1.31, 1.19 |
| none | 275, 268, 270 | 1.09, 1.18, 1.11 | 74, 71, 70 | 1.28, 1.28, 1.22 |
| 1 ms | 197, 175, 179 | 1.53, 1.41, 1.42 | 64, 60, 59 | 1.65, 1.50, 1.50 |
| **1.5 ms** | 147, 150, 149 | 1.76, 1.77, 1.77 | 57, 62, 59 | 1.55, 1.53, 1.57 |

A second series, on a noisier machine, gave 164, 187, 201 against 247, 254, 283 for 94888bb. Half of 94888bb would need about 2 ms, which would end the overlap at a round trip of 2 ms.

A fixed interval would cut the throughput of a few clients that wait for their replies. The leader tells the two cases apart by trying: if no request
arrives within 1 ms after the interval, it stops pacing for 8 ms, doubling up to 1 s. Thousands of operations a second in closed loops, second series:

| Load | 94888bb | Schedule off | Schedule on |
| --- | --- | --- | --- |
| SET, 4 connections | 4.0, 3.8, 2.7 | 3.3, 3.3, 3.9 | 3.3, 3.1, 3.1 |
| SET, 256 | 132, 132, 110 | 92, 85, 130 | 118, 107, 91 |
| SET, 256 x 16 | 650, 576, 648 | 386, 458, 487 | 593, 487, 465 |
| GET, 4 | 9.7, 9.8, 10.1 | 6.0, 7.9, 9.2 | 8.6, 8.4, 7.1 |
| GET, 256 | 267, 240, 232 | 185, 172, 190 | 210, 191, 193 |
| GET, 256 x 16 | 1,787, 1,672, 1,792 | 1,374, 1,153, 1,333 | 1,461, 1,383, 1,580 |

In the quieter first series, pacing at 1 ms cost four writers 3 to 10% and changed nothing else beyond the noise. Both series show GET 10 to 20% below
94888bb with the schedule off, so that loss has another cause, which was not traced.

## Result on separate machines (five alternating runs, sorted by the handshake)

| Build | Handshake ms | p50 of a write, ms | CPU µs |
| --- | --- | --- | --- |
| 94888bb | 2.5, 2.6, 2.9, 3.8, 4.1 | 7.1, 7.2, 7.7, 8.8, 9.3 | 152, 141, 150, 135, 140 |
| Schedule off | 2.4, 3.1, 3.2, 3.6, 3.9 | 6.9, 8.1, 7.1, 8.1, 8.5 | 159, 161, 145, 141, 153 |
| **Schedule on** | 2.4, 3.0, 3.4, 3.5, 4.6 | 6.3, 7.0, 7.9, 7.5, 9.2 | 182, 179, 190, 170, 153 |
| On, with the follower's blocking read restored | 2.2, 2.8, 3.3, 3.3, 5.4 | 6.0, 6.9, 7.0, 7.7, 10.6 | 163, 182, 152, 155, 155 |

At an equal round trip the latency falls by about 10%, for about 20% more CPU time. Taking the handshake for both round trips and assuming 0.5 ms for the
fdatasync, the target is 6.3 to 11.6 ms in these runs. The schedule meets it in four and misses it by 0.01 ms in one; 94888bb meets it in two.

With 8 ms added to both followers (three alternating runs; the targets are 18.4, 16.2 and 15.9 ms), and in a closed loop of 256 connections without it:

| Build | Added 8 ms: p50 of a write, ms | CPU µs | Closed loop: 1,000 ops/s | CPU µs |
| --- | --- | --- | --- | --- |
| 94888bb | 24.5, 24.1, 23.2 | 93, 96, 96 | 19.6, 17.9, 20.3 | 60, 64, 62 |
| Schedule on | 18.1, 15.7, 16.6 | 178, 161, 183 | 23.0, 22.1 (my script stopped the nodes before the third) | 72, 70 |

## What did not work

The commit "Prototype three ways to save wakeups at a low load" has these. Three alternating runs on separate machines, with the first overlap:

| Variant | CPU µs | p50 ms | Handshake ms |
| --- | --- | --- | --- |
| 94888bb | 125, 136, 134 | 6.3, 5.5, 5.8 | 2.7, 2.1, 2.4 |
| Overlap | 178, 193, 184 | 6.0, 5.2, 6.2 | 2.8, 2.5, 3.2 |
| + the follower writes overlapping appends on its reader | 161, 180, 177 | 5.3, 5.1, 5.6 | 2.3, 2.6, 2.5 |
| + one follower gets its appends every 8 ms | 145, 146, 148 | 5.3, 5.9, 7.5 | 2.3, 2.9, 3.5 |
| Inline appends, and client sockets read once a tick | 149, 191, 176 | 6.8, 6.3, 8.4 | 2.7, 2.5, 3.8 |
| All three, without overlap | 156, 155, 140 | 7.3, 6.9, 6.0 | 3.3, 2.7, 2.3 |

- I expected the tick to halve the leader's cost. It cut context switches from 11,000 to 7,100 a second but the CPU time by only 9%, and added 1 ms.
- Inline appends gained 3% in six more runs, which is within the noise.
- A delayed follower saves 15%, but a commit no longer takes the faster of two replicas, which gave back most of the overlap's gain.
- With GOMAXPROCS at 1 or 2 the leader's cost was 83 and 74 µs against 71, one run each on slowing machines.

## The limit

Separate machines already commit only about 300 times a second without overlap, and that is half of their CPU time. The rest is a wakeup, a receive and a send for each request.
With the added 8 ms, 94888bb commits fewer than 100 times a second and still needs 95 µs, of which the leader takes 69. So no schedule halves the CPU
time there, and the latency target needs commits 1.5 ms apart. Only a cheaper request path on the leader could. Full-size players were not measured.

## Second round: the floor, and system calls

I had argued the limit from our own profile. To measure it, I wrote a C program that makes only the system calls of this load: a leader
reads 256 sockets through `epoll`, sends a batch to two followers at most every 1.5 ms, all three write 4 KiB directly and sync, and the first
acknowledgement releases the replies. It has no TLS, parser, store or runtime. At 6,250 ops/s and 520 commits a second it needs
**66 and 64 µs** an operation (leader 26 and 28, each follower 15 to 21), with a p50 of 7.5 ms. Half of 94888bb on the same machines is 66 µs.
So the CPU target and the latency target together leave nothing for the database, in any language.

The variants alternated in two series, on fresh clusters, for 9 s each. Two shards on six machines give two samples a run. "Machine" is all
CPU time of the three machines, with the kernel's workers and the network's tunnels, from the second series.

| Variant | CPU µs | Machine µs, mean | p50 of a write, ms | Within the latency target |
| --- | --- | --- | --- | --- |
| 94888bb | 116, 129, 129, 131, 135, 139, 143, 145 | 342 | 7.7 to 9.5, median 8.4 | 8 of 8 |
| Overlap | 183, 188, 189, 192, 193, 195, 198, 200 | 446 | 6.9 to 10.6, median 7.9 | 7 of 8 |
| One batch in flight | 147, 151 | | 8.3, 10.0 (overlap in that round: 7.7, 9.0) | 2 of 2 |
| **Overlap, raw system calls on peer sockets** | 165, 171, 179, 185 | 404 | 7.5, 7.6, 7.9, 11.0 | 3 of 4 |
| + inline appends | 163, 180, 182, 189 | 436 | 6.8 to 7.5 | 4 of 4 |
| + asynchronous log write, regular submission | 157, 168, 172, 175 | 430 | 7.9, 7.9, 9.5, 12.0 | 4 of 4 |
| + asynchronous log write, raw submission | 135, 143, 148, 151, 157, 163 | 428 | 6.7 to 9.2 | 6 of 6 |
| + that, inline appends and GOMAXPROCS=1 | 111, 116 | | 6.4, 6.8 | 2 of 2 |

The target is again computed from a TCP handshake, 3.4 to 5.2 ms here. That is lenient, because an idle machine answers slowly, and 94888bb meets it too.
The C program's 7.5 ms is the better yardstick, and the overlap's median is 5% above it.

- Raw calls on the peer sockets save 9% by themselves and are kept. They apply under TLS, which separate machines require.
- The asynchronous write (74a5c73) looked like the answer after its first run, at -27%. It gains only if `io_submit` bypasses the scheduler too, and that call can
  block on a stalled disk, which would stop the next garbage collection and with it all heartbeats. The machine's time also shows that it only moves the sync into kernel workers.
- One processor saves another quarter, but a cache miss or a compaction would then block all requests. Even so it is at 1.7 times the floor.

**The final build shows none of that 9%.** b0dd080, with all other changes of that hour, alternated with 94888bb three more times. It took 178 to 200 µs (median 193) against 132 to 141 (139), at a p50
of 5.4 to 7.0 ms against 7.1 to 8.5. Each met the latency target in five of six samples. So a write is 17% faster, for 39% more CPU time. I did not trace whether the shorter commits, which are
more frequent, or the new timing of each command took the saving.

## Third round: no probes

With full-size players and 256 connections the leader was 30 to 37% idle in a closed loop, so latency and not CPU time limited it. Restarts for each variant measured only the hosts
(12,400 to 19,200 ops/s). So a throwaway patch switched the rule of one running leader every 240 ms, and counted each variant's requests and CPU time over 20 s.
Separate machines; the latency is from the read of a request to its reply.

| Rule while a batch is in flight | 256 connections: ops/s, two runs | At 6,250 ops/s: latency ms, leader's CPU µs, commits/s | 1,024 connections: ops/s |
| --- | --- | --- | --- |
| Probe the round trip, and overlap if it dominates (e6dd6b0) | 17,162; 17,802 | 3.28, 205, 590 | 25,283 |
| Never overlap | 16,384; 17,967 | 3.70, 207, 478 | 26,927 |
| Every 0.75 ms | 18,085; 17,961 | 2.79, 215, 1,088 | 25,779 |
| Every 1.5 ms | 18,021; 18,610 | 3.28, 205, 593 | 24,391 |
| Every 3 ms | 18,887; 17,998 | 3.61, 200, 489 | 25,873 |

The overlap has a gain: 11% less latency at the mean load and 4 to 10% more throughput from a pool of 256, for no more of the leader's CPU time. The followers' time was not counted, and they
commit a quarter more often. The probes have none, so they are deleted (02c3cc9; e6dd6b0 holds them). The interval is a third of the mean latency, and at least 1.5 ms.
On loopback the five rules were within 4% of each other on one machine and 8% on another, for SET with and without pipelining, so the loss of 18% that had justified the probes did not recur with an interval.

[Paced polls](event-loop.md) have since replaced the pacing of commits.
