# The bulk transfer

## Problem

On separate machines 94888bb moved about 50 MB/s of stored bytes, where one TCP connection had carried 211 MB/s. That is
the floor of its pacer, so the pacer was the suspect. It also needed every replica of the destination, and a replica that
lacked a table fetched it inside apply.

## Method

Seven virtual machines of 4 AMD EPYC cores, one for each node of two shards and the client; TLS between nodes; a round trip of
2 ms; 9,764 players of mixed shapes, 2.9 GB. Other tests ran on neighboring machines, and the network tunnel uses the same cores.
Rates are of player data unless they say "stored". Each pair of figures is a move and the move back.

```sh
slotkv bench --seed HOST:PORT --workload full-size --reuse --rate 3000 --load-rate 0 --warmup 10s --cutovers 2 --skip-read-back
```

## Why it stayed at the floor

**It was not the pacer.** With a log line for each table, the pace was 2,048 MiB/s for 263 of 264 tables, because the destination
had no clients. Three other things added up to a similar number:

- **The network limits each pair of machines, and the pairs differ fivefold.** One sender reached 411, 361 and 83 MB/s with the
  three replicas of one shard. The one chain ran at its slowest pair: 43 MB/s of plain TCP on one connection, 79 on six.
- **Only three tables of 8 MB were in flight.** Each took 290 to 610 ms: 8 to 38 to dial, about 250 to write, and 80 to 330 in which
  nothing was sent while the chain drained and synced. A table could start only when the oldest had ended.
- Dividing the snapshot into parts took 2.1 s before the first byte.

The disk writes 671 MB/s and reads 1.6 GB/s in large blocks, so it is no limit here.

## Topologies

Plain TCP with forwarding, in MB/s that reach each replica; one sample of 2.5 s each. Repeats differed by up to 40%.

| Topology | To the shard with the slow pair | To the other |
| --- | --- | --- |
| One chain, 1 connection | 43 | |
| One chain, 6 connections | 71 to 79 | 99 to 121 |
| Fan-out from the sender | 83 to 94, the slow pair; 526 to 599 in all | |
| Two chains in opposite orders, 3 connections each | 106 | 130 |
| The same with 4 each (chosen) | 129 | 159 |
| The same with 8 each | 140 | 156 |

A fan-out is still bound by its slowest pair here, and on a network that limits the sender it has a third of the rate. The
two orders share no pair, and cost one line. Fan-out was measured only as plain TCP. Two senders were not built or measured:
they would halve the sender's CPU, but it uses 0.6 cores.

## What is sent

| Option | Result |
| --- | --- |
| Scan and encode (94888bb) | 32 to 34 CPU-s on the sender for 2.9 GB. |
| `CopySpan` | Rejected from its source. It copies adjacent keys, which may belong to a slot that the destination owns, and the calls that could mix copied and encoded blocks are not exported. |
| Every file of every level | Rejected without building. Level 0 files span the store, so no range could resume on another replica. |
| Whole last-level files as bases, each with one delta above it | Chosen. 76% of the bytes were bases 70 s after the load, and 90 to 100% later. |

The sender verifies each block's checksum, as the scan did. Without that, one damaged block would reach all three replicas and
the intact copies would be purged. Pebble's iterators hide deletes and do not say which files they hold, so the delta is merged from
the files, which are listed before and after the iterator that pins them is created.

A rebuild needs both layers atomically, and one ingestion takes no overlapping tables. The bases commit it, and the deltas wait in a
directory from which a restart repeats their ingestion.

## Results

| Step, at 3,000 ops/s | MB/s | Without traffic, seconds |
| --- | --- | --- |
| 94888bb's transfer | 65, 72; 81, 99; 63 | 42.5, 38.0 |
| Bases, persistent connections, one chain, up to 6 parts | | 32.4, 32.6; 40.2 |
| and opposite orders | 70, 104; 93, 82 | 24.0; 23.1, 25.4 |
| and up to 8 parts, a part for each 12 MiB/s, started when any ends (de82586) | 163, 168; 131, 151 | 13.8, 13.5; 14.0 |
| and up to 16 parts (not kept) | | 15.8, 14.4 |
| de82586 with a follower of the destination down | | 10.9 |
| Redis 8.8, in memory and not durable | 57, 61; 61, 55 | |

The systems alternated in the order new, Redis, old, new, Redis, old. That is two runs of two moves each, not three runs.

| | Rate | Stored MB/s; the two chains in plain TCP | p99.9 before, during, in ms |
| --- | --- | --- | --- |
| 3,000 ops/s | 131 to 168 MB/s, 2.7 times Redis | 117 to 163; 129 and 159 | 54, 46 and 50; 69, 65 and 80 |
| 94888bb | 65 to 99 | | 83, 92 and 85; 83, 109 and 76 |
| Redis | 55 to 61 | | 24, 150 and 241; 15, 281 and 252 |
| 6,250 ops/s, just loaded (021269c) | 160, 158 | 136, 142 | 55, 84 and 54 |
| 6,250 ops/s, the final pacer (3166283) | 155, 107 | | 57, 49 and 60 |
| 3,000 ops/s, round trip of 10 ms (021269c) | 166, 94 | 166 and 92, repeats included; 146 and 126 | 99, 112 and 109 |

Four times Redis is beyond these links. At 2 ms the snapshots that were logged ran at 86% or more of the plain TCP figure,
which was measured minutes apart. Only one run used the final pacer; whether it or the link slowed the second move is not known. About 2.5 s of each
migration under traffic follow the snapshot: the change stream and the warming.

At 10 ms each of the two moves lost one link for over 2 s, once in a write and once in a dial. The chain dropped a follower, the
parts in flight were sent again, and the follower fetched the rest. The cause was not traced; loss in the saturated tunnel is likely.

CPU seconds for one move without traffic:

| | Sender | Each receiver |
| --- | --- | --- |
| 94888bb | 32, 34 | 10.7 to 15.7 |
| de82586 | 7.9, 9.1 | 6.3 to 10.0 |
| later moves, with deltas of 5% | 8.9 to 11.4 | 6.7 to 12.5 |

**The receivers' CPU is not halved.** Their profile is 44% system calls, 23% AES-GCM and 10% copies, all for each stored byte. Only
fewer bytes or TLS in the kernel would change it.

**A rebuild takes 38 s instead of 62** (one run each, no traffic), which is half the rate of a migration. It sends the same parts
with the same pacing, but still on the one connection of the Raft snapshot. That pair of machines carried 57 MB/s on one connection, and the rebuild 58 MB/s
stored. Moving it to the parallel connections is the next step.

## Pacing

The old pacer followed the mean commit latency of the destination. It saw neither the source nor reads that wait for the disk, and
had one sample for each table. The new one reads the histogram of command latencies on both leaders ten times a second, and aims
at 0.5% of the commands above 1.6 times the earlier p99.5. It was tuned in a simulation of one queue:

| Variant | Share of the capacity; p99.9 against the baseline, at round trips of 2 and 10 ms |
| --- | --- |
| Threshold 2, steps of 12% | 0.85 and 2.3; 0.89 and 8, in a first model whose wait grew 200-fold at saturation |
| Steps of 2% near the last congested rate, in a model with a backlog | 0.85 and 2.3; 0.97 and 1.7 |
| Threshold 1.6 (kept) | 0.76 and 1.7; 0.96 and 1.5 |

The model changed between the first two lines, so the gain of the small steps is not isolated. On separate machines the link
was the limit before the tail was, with the decaying baseline described next.

**On one machine no setting meets both targets.** Each virtual machine ran two whole shards and the client on its 4 cores, with 1 GB of
1 KB strings at 4,000 ops/s. The first two lines alternated on the same six machines.

| Variant | Runs | MB/s | p99.9 during, as a multiple of that before |
| --- | --- | --- | --- |
| 94888bb | 6 | 124 (112-223) | 1.9 (0.9-2.4) |
| Baseline as a sum that decays over 50,000 commands (021269c) | 6 | 124 (88-150) | 2.2 (1.2-2.7) |
| Baseline from the last ten seconds (kept) | 12 | 59 (45-87) | 2.0 (1.4-3.1) |
| The same with threshold 2 and a share of 1% | 4 | 76 (73-115) | 2.1 (1.2-3.2) |
| The same with threshold 2.5 | 3 | 116 (93-162) | 2.4 (2.2-2.9) |

The decaying sum still held the slow commands of the load, so it hardly paced; after a quiet minute it would behave like the window. With a true
baseline the pacer halves the rate there and gains little tail, so most of that tail does not depend on the rate. Its cause was not
traced; the bursts of up to 8 encoding goroutines are the first suspect. **This is half the rate of 94888bb on a saturated single machine.**
The strict threshold is kept because the two looser ones exceed twice the tail at the median, as the first does in the simulation (2.7).
The standard run on the 32-core machine gave 103 MB/s at 1.7 times the tail for the decaying sum, and 171 at 1.2 for 94888bb, once each and at a
load average of 70.

## What went wrong

- I expected the encoding and the new connections to be the bottleneck. Removing both gave a quarter at best; the rest was the
  number of links and connections in use.
- The first version had one part in flight for each 48 MiB/s of the pace, and the pace at most 1.5 times the achieved rate. One connection
  achieved less than that, so both stayed low under traffic.
- With 32 MB tables and a shared low rate, one table outlasts the timeouts for progress. The destination now reports the bytes that
  arrive, and up to 1 GiB of them count as progress without a commit.
- Once apply no longer waited for a table, a replica that still fetched gigabytes looked caught up and could be handed leadership.
- A part first opened all its tables at once, which many small tables would have turned into too many descriptors.

## Not done

[transfer-paths.md](transfer-paths.md) continues from this list.

- The code grew by about 1,400 lines instead of shrinking. Inline chunks remain for small and limited imports, the rebuild has its own
  framing, and a backup shares only the pacing.
- Each node paces by its own clients. A third shard on the same machine is not observed.
- A chain waits for its slowest follower, although a majority would do.
- A replica that is stopped while it fetches a table exits with an error, and fetches again at its next start.
- One source with three destinations, and several nodes on each of several machines, were not measured.
