# Pacing by a latency objective

## Problem

At e6dd6b0 the same move took 18 or 61 s. Moves into a shard that served clients were the slow ones, and the two suspects
were the pacer and the destination's compactions.

## Method

Six virtual machines of 4 cores with one node each, and one of 8 for the client and the controller. `--memory 2GiB` within 3.5 GB, page
cache included. Shard 0 has 20 full-size slots of hashes (14.6 GB, 10.5 GB stored), and all of them get 6,250 ops/s, uniformly.
"Away" moves slots to the empty shard 1, and "back" moves them into the busy shard 0. Rates are of player data, which is 1.3 to 1.4 times the stored bytes.

**These machines are noisy.** Their network is a tunnel that takes 0.9 of a receiver's cores at 200 MB/s. For minutes at a time one or two of them lost 15 to 49%
of their time to the host, and a move without traffic varied between 228 and 346 MB/s. Variants therefore took turns within one run, two moves each, through a throwaway patch.

## Why the moves back were slow

**It was the pacer.** A throwaway log line recorded each decision during four moves of eight slots.

| Move | MB/s | The busy leader's threshold | Clients' p99.9, ms |
| --- | --- | --- | --- |
| Without traffic, away and back | 346, 346 | | |
| Away | 328, 274 | 16, 13 ms | 15, 18 |
| Back | **149, 96** | 22, 13 ms | 33, 31 |
| Without any pacing, away | 322, 265 | | 91, 79 |
| Without any pacing, back | 292, 252 | | **160, 101** |

The threshold was 1.6 times the p99.5 of a healthy shard. Receiving tables raises the leader's p50 from 3 to between 4 and 9 ms, so ordinary commands crossed it. In the
slowest move the assigned rate averaged 73 MB/s stored, while 36 of 224,034 commands took over 33 ms and none over 66. The healthier the shard, the slower the move.
Compactions were not the cause: level 0 had at most 3 sublevels afterwards, and the same stores took the unpaced moves at 73 to 84% of the rate without traffic.

The last row shows that some pacing is needed.

## The rule

Transfers run unlimited while 99% of the commands meet a fixed objective, and otherwise slow down. If a second at the lowest rate does not help, they accept
twice and then four times the objective. The pacer went from 30 constants to 17, and has no baseline, histogram, background goroutine or urgent mode (22028e3, a310ef7).

| Question | Decision |
| --- | --- |
| Read the server's histogram? | No. Its bucket from 33 to 66 ms holds the objective, which had already slowed the sorted set. Three counters are exact, and are written only for slow commands. |
| "A slower transfer does not help" as a share of slow commands? | Rejected without building. A queue that the transfer has built makes all commands slow at any rate for a while, and the transfer would then return to full speed. Raising the threshold, at most to four times the objective, and testing it again after 20 s, cannot run away. |
| An urgent transfer | It does not ask the hot shard, or any leader on that leader's machine. So the overload cannot slow it, and the destination protects its clients as always. |
| The controller's own backoff for a window's plan | Deleted. It was a second rule with a baseline, and was never measured. |
| The transfer as a class of the request scheduler | Not built. The delays below arose in the network's queues, with 35 to 60% of the leader's cores idle. |

The objective was 50 ms until [the last step](#the-default-objective).

**The first version started unlimited, and that was wrong** (22028e3). When the links became slower, the first second of a move filled the queues between the destination's followers and its leader,
commits took over 200 ms, and go-redis's pool of 256 connections queued the rest. Moves back, of four slots, in turns:

| Variant | MB/s | Clients' p99.9, ms |
| --- | --- | --- |
| Unlimited start, factor 0.75 | 201, 155, 107 | 164, 594, 58 |
| Factor 0.85, at most every second interval | 234, 176, 136 | 442, 1,204, 196 |
| The same with an objective of 35 ms | 180, 146, 111 | 175, 959, 99 |
| The same with 50 ms, and without fan-out | 171, 150, 126 | 274, 1,114, 1,147 |
| **A fixed rate** of 170 MB/s stored | 213, 217, 202 | 79, 92, **688** |

I had expected the gentler factor to gain rate, and it only prolonged the queue. A fixed rate is the best variant while it happens to be just below the links' capacity, and has no way back when
that falls. The final pacer starts at 160 MiB/s, and applies the factor once for each of the three thresholds that is missed. In the next 16 moves back, ten of them with a leader that lost 17% of its time to the host, the worst p99.9 was 160 ms.
That run had other links and smaller moves, so it does not isolate either change.

## The default objective

The target is a p99.9 of 75 ms at the clients, at 75% of the rate without traffic. Moves back of four slots, in turns, while the moves away ran at 254 to 270 MB/s:

| Objective | MB/s | Clients' p99.9, ms |
| --- | --- | --- |
| 50 ms | 217, 179 | 95, 99 |
| **35 ms** (59bc234) | 165, 154, 192 | 71, 63, 50 |

The run's last five moves are omitted, because the client's machine then lost half of its time to the host. **On these machines no objective meets both targets.** I chose the tail: 35 ms is also below the mean of 41 ms at which a pool of 256
connections queues 6,250 ops/s in the client, unseen by the pacer.

The log showed that one queue causes two or three decreases in a row, and the rate then needs 2 s to recover. Waiting 250 ms for the effect of a decrease (59bc234) gave 204, 131 and 209 MB/s against 183, 207 and 139, again with the slow client, and was removed
(fdfed28). With it, the simulation kept a relaxed objective for good, which is why that now expires.

## Paths

With the new pacer, the destination's leader still delayed its clients while it forwarded tables. Four slots, six moves in each direction for each variant; medians and ranges:

| Paths | Away, MB/s | Back, MB/s | p99.9 during the moves back, ms |
| --- | --- | --- | --- |
| Six chains and fan-out (e6dd6b0) | 208 (181-274) | 146 (131-191) | 133 (94-203) |
| **The two chains that end at the leader, and fan-out** (b061606) | 248 (196-309) | 172 (127-214) | 77 (42-107) |

An earlier run had two moves in each direction for each variant:

| Paths | Away, MB/s | Back, MB/s |
| --- | --- | --- |
| Six chains and fan-out | 348, 335 | 231, 149 |
| Six chains | 221, 134 | 193, 155 |
| Two chains and fan-out | 296, 158 | 230, 144 |
| Two chains | 188, 196 | 215, 174 |

**Fan-out stays, and the four chains in which the leader forwards are deleted.** Away, the moves with fan-out ran at a median of 316 MB/s and those without at 192; in the run of the pacer's variants, at 214 to 338
against 125, 192 and 142. It carries up to three quarters of the bytes when a follower of the destination sends slowly. Back, it made no difference.

Not kept, since neither showed a gain:

| Variant | Result for the moves back |
| --- | --- |
| Send buffers of 96 to 256 KiB, to bound the queues | A median p99.9 of 80 against 86 ms in 12 and 10 moves, at the same rate. It would limit a link with a long round trip. |
| The sender feeds the leader itself, so that no table shares a link with the followers' acknowledgements | 118 against 121 MB/s and 94 against 80 ms, in 8 moves each. |

One slow table kept later ones from starting, because at most three times the concurrency could wait for their commit. That limit is now five times; its gain was not measured by itself.

## Ten successive moves

Four slots (2.9 GB, 2.3 GB stored) move away and back five times, under go-redis with 256 connections. Leaders were placed by hand.

| | Without traffic | Under traffic, MB/s | Slowest, of the rate without traffic | Worst p99.9 during or after; longest write, ms |
| --- | --- | --- | --- | --- |
| 4d743ce, away | 245 | 283, 259, 186, 236, 234 | 76% | 38; 71 |
| 4d743ce, back | 198 | 158, 218, 184, 253, 230 | 80% | 41; 47 |
| efbf488, away | 245, 263 | 270, 215, 281, 245, 242 | 85% | 154; 240 |
| efbf488, back | 203, 222 | 235, 122, 112, 95, 105 | **45%** | 95; 243 |

**The target is met in the last run and missed in the one before it.** In that one the busy leader lost 8 to 15% of its time to the host from the fourth move on, and its p99 was 30 to 59 ms even between moves. It exposed a fault: one interval
without a slow command restarted the second at the lowest rate, so recurring stalls were never recognized as another cause. In the simulation that gave 42 of 300 MB/s, and over 150 with the fix (4d743ce). The last run had a leader that was chosen for
its lack of steal time, so it does not show the fix's gain. Its rate without traffic is one move in each direction, and three of the moves back were faster than that.

Just after it, plain TCP along the six chains carried 209 MB/s away and 318 back. The medians were 184 and 170 MB/s of tables, or 88% and 53%. The way back is not bound by the pacer alone, since it was no faster without traffic; that was not traced.

| Other settings, one run each | Result |
| --- | --- |
| All disks capped at 3,000 operations a second; 2,000 ops/s; two slots; an objective of 50 ms | Away at 257 and 229 MB/s and back at 235 and 209, against 226 and 270 without traffic. The p99.9 was 23 ms away and **96** back. |
| A follower of the busy shard is rebuilt while three moves run, the last under traffic (b061606) | 10.7 GB in 103 s. The move under traffic had one sender, and ran at 107 MB/s with a p99.9 of 92 ms. |
| A follower of shard 1 has just been killed (4d743ce) | **97** MB/s into that shard and 166 out of it, with a p99.9 of 17 and 32 ms. The clients were far from the objective; what limited the first move was not traced. |

Not measured with this pacer: Redis beside it, several busy nodes on one machine, backups, and the large sorted set.

## Progress

`SIZE` was in stored bytes and `MOVED` in uncompressed ones. Counting the bytes of the tables would have missed inline chunks, and counted overwritten keys twice. The source's leader now
estimates the stored bytes before the destination's key cursor with the estimator that gives the total, so the fraction ends at 1 for any data (48fbb4b). My first version
showed 0 B for 3.7 s behind one slow table, so tables that have arrived count too.
