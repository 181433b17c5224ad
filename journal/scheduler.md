# One queue for requests

## Problem

At e6dd6b0 a shard that completed 15,800 ops/s from 256 connections completed 3,800 from 10,000, with a p50 of 2.4 s on the hot slots and on all
others. Nine seconds after the overload had ended it still completed 3,100 of 6,000, and it was above `--memory` (531 MiB of 512).

A write could wait in twelve mechanisms, but the overload was in none of them. With four processors at most four goroutines execute, so no
semaphore is ever contended by work that only needs the CPU. The queue was the runtime's: its run queues, and the ready list of its `epoll` set,
which it reads only when a processor is idle or every 10 ms. Raft's sockets were in that list behind 10,000 others, each with a grown stack for the collector to scan.

## Options

| Option | Verdict |
| --- | --- |
| A semaphore in front of execution, with a goroutine for each connection | Not built: it never fills, for the reason above. |
| The same with a spare processor that reads and classifies | Not built: one processor must then do all reading, replies, Raft and compaction, and when it falls behind the queue is the runtime's again. |
| **An own `epoll` set and a few workers, which read before they execute** (a73c8ff) | Chosen. Reading has priority by construction, and an idle or queued connection is a struct of 1 KB. |
| A watchdog that replaces any worker after 5 ms, instead of explicit calls before each wait | Not built: on a slow disk it would put every started request into the device's queue, ahead of `fdatasync`. |

[connection-loop.md](connection-loop.md) had rejected own loops because they were no faster. They are not; they are where the queue can be seen.

## Refusing

A refusal costs a receive and a send, a fifth of a full-size operation. Refusing at once, as CoDel's short timeout would, lets N connections cycle as fast as the client
can send, and the refusals take the whole machine. Refusing after 400 ms bounds them to N / 0.4 s, less what is served. So the queue holds a request as long as the bound of 500 ms allows.
LIFO has the same fault: served connections return at once, and all others cycle through refusals.

The reply is `UNAVAILABLE`, which no tested client repeats. `MOVED` to the same node would make them refresh their routing, and `TRYAGAIN` makes two of them replay pipelines.

With at most 256 requests queued nothing is refused. A bulk loader or a few writers behind a long command waited before, and a refusal would relieve nothing.

Not reading a connection for a while after its refusal would halve the refusals. But the wait would only move into the socket, where it falls on the next user of a pooled connection. Not built.

## What the queue's simulation found

`queue_test.go` runs the queue, which has no clock, against closed populations of connections. Its first run failed in two ways that I had not expected.

- **Turns refused requests at a fifth of the deadline's load.** With 2,000 connections a FIFO waits 100 ms, but a tag with five queued requests waits five rounds. An expired request now
  runs at once if the whole queue is less than half of what was served during its wait.
- **200 blocked slots took every start.** Limiting a slot to as many started requests as remain free (Choudhury and Hahne's dynamic threshold) leaves 1/(n+1), which uneven arrivals use up. A quarter is now kept for slots that have none.

## Overload

A tenth of the slots is hot, shape `hash`, `--memory 512MiB`, 10 s, one run each. The other slots have 2,700 ops/s on their own connections. Loopback of two virtual machines of different speed; the leader has three cores.

| Build, connections, offered | Goodput, ops/s | Slowest answer or refusal, ms | Other slots' p99, ms | Recovery, s | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| e6dd6b0, 10,000, 60,000 (slower machine only) | 2,807 | 10,027 | 7,569 | over 5 | 583 |
| 256, 60,000 | 45,359; 28,127 | 28; 62 | 14; 25 | 0; 0 | |
| 10,000, 60,000 | 46,655; 23,615 | 465; 463 | 40; 47 | 0.5; 0.75 | |
| 17,000, 200,000 | 39,178; 17,345 | 457; 557 | 129; 197 | 0.75; 1.0 | 425; 421 |

Uniform access in a closed loop gave 27,915 and 18,935 ops/s there. The hot tenth fits the page cache, which is why its goodput is higher. On separate machines of 4 cores, with 4,400 ops/s on the other slots and a
closed loop of 16,500 to 21,400:

| Connections, offered | Goodput, ops/s | Answers from the send: p99, maximum, ms | Other slots' p99, ms | Recovery, s |
| --- | --- | --- | --- | --- |
| 256, 40,000 | 16,508 | 48, 125 | 44 | 0 |
| 2,000, 40,000 | 25,454 | 447, 889 | 72 | 0 |
| 10,000, 40,000 (two runs) | 19,681; 30,700 | 475, 705; 508, 971 | 166; 305 | 1.25 |
| 17,000, 100,000 to 200,000 (three runs) | 19,520; 14,876; 20,443 | 762 to 930, 2,392 to 4,063 | 512 to 713 | 1.25 to 1.75 |

No run had an election or a wrong answer. **The tails on separate machines are lost packets.** Their network is a tunnel in user space, which took 94% of a core and dropped packets:
the leader retransmitted 23,000 segments in 10 s, and the client 32,000. A probe on the leader's own loopback saw a p50 of 18 to 35 ms and at most 161 ms meanwhile. A lower priority for the node and the client did not help.

On a machine with a load average above 100, two loopback runs had single answers and refusals after 5 s. They did not recur on idle machines, and are not explained.

With 20,000 open files a node accepts 17,500 clients, so 19,000 were not run.

### The final build

b369a61 on the separate machines, three runs of each row. A closed loop of uniform access gave 23,324 ops/s before them. No run had an election or a wrong answer, and the leader's peak was 428 MiB.

| Connections, offered | Goodput, ops/s | Refusals a second | Slowest answer or refusal, ms | Other slots' p99, ms | Recovery, s |
| --- | --- | --- | --- | --- | --- |
| 256, 40,000 | 21,392; 22,172; 21,364 | 0 | 78; 68; 136 | 29; 26; 36 | 0 |
| 2,000, 40,000 | 25,311; 21,725; 21,386 | 0 | 655; 594; 623 | 71; 67; 56 | 0 to 0.25 |
| 10,000, 40,000 | 17,961; 18,920; 20,745 | 11,000 to 12,700 | 856; 1,090; 889 | 84; 136; 209 | 1.0 to 1.25 |
| 17,000, 150,000 | 15,876; 18,745; 18,794 | 22,600 to 26,200 | 4,014; 2,441; 2,441 | 442; 766; 643 | 1.75 to 2.75 |

The goodput is above the capacity at a p99 of 50 ms (15,000) in every run, and at 74 to 118% of that from 256 connections. **The bounds of 500 ms, 100 ms and 1 s are missed from 10,000 connections on, and the first from 2,000.**
With 2,000 the slowest answers are probably operations on shared keys; I did not trace them.

## What each further change gained

| Change | Result |
| --- | --- |
| A queue younger than 2 ms stays unsorted (0d7b5ab) | Sorting had cost cached GET 13% (medians 135k against 162k for e6dd6b0). Five alternating runs: 145k before, 171k after, 158k for e6dd6b0; SET 107k, 103k, 107k. |
| Waking a worker only for 50 µs of queued work, and polling before it parks (be0a0b4) | 0 to 4%, within the noise. Removed. |
| A delayed request runs after 200 ms instead of 400 (b369a61) | A leaderboard gets one turn in a round of all players. With 2,000 connections, refusals fell from 400 to 700 a run to none, and the slowest answer from 872, 885 and 889 ms to 594 to 655. The runs did not alternate. |
| Sampling the slow log while the queue is long | It took 4.8% of an overloaded leader's machine, because every request is slow then. Not timed by itself. |
| One turn after every eight refusals, so that a wave of them does not delay other slots | In the simulation the slowest refusal rose from under 450 to 497 ms. Not kept. |

I expected spare Go processors to shorten commits, because nothing polls Raft's sockets while all are busy. They do, and it gains nothing. A patch switched one running leader every 240 ms; closed loop, separate machines:

| Processors, workers | 256 connections: ops/s, two runs | Commit, ms | 1,024 connections: ops/s | Commit, ms |
| --- | --- | --- | --- | --- |
| **4, 36** | 22,707; 20,148 | 4.5; 5.1 | 22,852 | 11.0 |
| 4, 6 | 20,431; 18,261 | 4.5; 5.4 | 20,814 | 7.6 |
| 6, 5 | 21,823; 18,724 | 3.1; 3.9 | 18,428 | 3.7 |
| 8, 6 | 22,379; 18,353 | 3.1; 3.8 | 19,000 | 4.3 |
| 12, 10 | 23,165; 20,600 | 4.1; 4.6 | 21,912 | 6.4 |
| 8, 36 | 23,553; 19,892 | 4.3; 5.0 | 25,149 | 14.4 |

The disk needs more requests in flight than spare processors allow. The last row's 10% with 1,024 connections is one run, and did not show with 256.

## Below capacity

The scheduler by itself, against its parent, in alternating closed loops of 256 connections with full-size players: 18,005, 17,596 and 15,752 ops/s against 12,171, 16,500 and 16,165, and a p99 of 26 to 31 ms against 31 to 50.
That includes the removal of preloading, which took 3 to 4% of the leader's CPU time and had gained 4 to 11% for four connections that pipeline ([full-size-capacity.md](full-size-capacity.md)). e6dd6b0 holds it.
A single connection that pipelines uncached keys now reads them one at a time.

I had expected the fixed cost of a request to be 39% of the leader's time. On these machines its receive, send and scheduling were 6.4% of the machine at 13,000 ops/s, beside 10% for the tunnel, so workers could not save much.

## The whole round against e6dd6b0

c015556, e6dd6b0 and Redis 8.8 (three I/O threads, in memory) stayed up on the same three machines and took turns: go-redis, shape `hash`, 10 s after 6 s of warm-up. Each cell is the p99 in ms of three runs.

| ops/s, connections | c015556 | e6dd6b0 | Redis |
| --- | --- | --- | --- |
| 12,000, 256 | 24; 25; 27 | 18; 18; 26 | |
| 15,000, 256 | 24; 60; 22 | 30; 29; 70 | |
| 18,000, 256 | 688; 239; 115 | 1,098; 214; 42 | 21; 15; 13 |
| 21,000, 1,024 | 111; 103; 214 | 1,475; 1,458; 3,080 | |
| 25,000, 1,024 | | | 31; 29; 18 |

**At a p99 of 50 ms both builds hold 15,000 ops/s here, so the target of 25,000 is missed and the round gained nothing by that measure.** A pool of 256 is bound by latency: it completes 256 requests in each 11 to 14 ms, of which two
round trips through the tunnel are half, while a fifth or more of the leader is idle. With 1,024 connections the CPU is the limit. Closed loops of 30 s gave 16,463, 20,702 and 19,508 ops/s for b369a61 against 17,443, 15,810 and 17,556, at 158 to 180 µs against 196 to 213.
The new build's store had taken several times more writes since its load. Its saturated machine spends 17% on the tunnel, 16% on misses, 10% on client sockets and 6% on logins, and is 12% idle; [storage-cpu.md](storage-cpu.md) has the floor.

Cached keys, with three replicas on four cores of one machine, five alternating runs of 1.5 s, in thousands a second. A second machine at half that speed agreed within 10%.

| | b369a61 | e6dd6b0 |
| --- | --- | --- |
| GET; at pipeline 16 | 168 (151-184); 1,244 (1,098-1,355) | 170 (161-185); 1,276 (1,155-1,388) |
| SET; at pipeline 16 | 92 (90-115); 463 (389-568) | 102 (92-118); 509 (418-533) |
| Purchase | 74 (67-91) | 80 (65-96) |
| SET on one slot at pipeline 16 | 205 (188-240) | 188 (161-201) |

The medians of cached writes are 8 to 10% lower, within overlapping ranges. Other alternating checks, three runs each unless noted:

| | This round | e6dd6b0 |
| --- | --- | --- |
| p50 at 6,250 ops/s of small keys, separate machines, four runs | 4.6, 5.2, 7.9, 9.0 ms | 4.7, 5.3, 9.5, 4.9 |
| p99.9 while 15,000 clients refresh; the slower machine | 20, 37, 29; 59, 153, 42 ms | 34, 65, 30; 72, 41, 27 |
| Longest write at 80,000 writes/s to a moving slot; the slower machine | 14, 16, 17; **1,851, 979**, 109 ms | 36, 21, not recorded; 20, 107, 74 |
| A move throttled to 20,000 keys/s under 2,000 connections at pipeline 16; the slower machine | 35, 37, **53**; 25, 25, 25 s | 33, 32, 33; 25, 21, 23 |
| 30 moves of 20 MB: mean time, longest write | 0.56 to 0.58 s, 24 to 30 ms | 0.57 to 0.61 s, 22 to 41 ms |
| Idle resident size | 38 MiB | 37 to 41 |

The two bold writes are backlogs at about three quarters of that machine's closed-loop rate, directly after the routing storm. They are not explained, and neither is the slower throttled move.

## What is still a mechanism of its own

The scheduler replaced the shard's admission, the execution gate with its two priorities, the semaphore of large requests and the wait for the backlog. The device-read limiter became its number of workers.
These remain, because they act inside a request or on another resource: the time slices of long commands, the limit on large entries, the memory meter, the migration's throttle, the expiry backlog, the commit schedule and the apply throttle.
A request that waits in one of the first five leaves its worker.

## Pipelines of uncached keys

A turn of 2 ms ended after nearly every device read, so a login of 300 commands queued and committed dozens of times. A wait for the disk now counts for a sixteenth. Shape `collections`, 512 connections in a
closed loop on loopback, three alternating pairs on each of two machines; the first pair of each began with a cold cache.

| | p99.9, ms | Longest operation, ms |
| --- | --- | --- |
| Before | 281, 131, 146; 416, 206, 303 | 471, 266, 253; 836, 346, 733 |
| After | 143, 140, 130; 147, 189, 239 | 228, 236, 213; 311, 465, 467 |
