# Two senders, seven paths, and what else a migration waited for

## Problem

After [the bulk transfer](bulk-transfer.md), full-size players moved at about 212 MB/s, twice Redis's rate, with one unexplained
run at 83. On one machine the rate had fallen from 305 to 174 MB/s. A rebuild used one connection.

## Method

Seven virtual machines of 4 cores, as in [full-size-players.md](full-size-players.md), with TLS between nodes and 6,250 ops/s. The 2.9 GB of players
are 2.1 to 2.5 GB of tables. Other clusters ran on the same hosts, and **the same links varied twofold within minutes**, so the variants
took turns within one run, two moves each (there and back). They were switches of a throwaway patch. A link's limit is plain TCP along the same
paths for 2 to 4 s, without traffic.

```sh
slotkv bench --seed HOST:PORT --workload full-size --reuse --cutovers 16 --cutover-interval 3s --skip-read-back
```

## The slow runs

Three separate causes made single moves several times slower. Any of them can explain the 83 MB/s, whose logs no longer exist.

| Seen | Cause | Change |
| --- | --- | --- |
| A snapshot of 87 s, with "the peer was silent" and no fault | A receive buffer grows to 32 MB, a whole table. The sender's writes ended at once, and its wait for a slow chain counted as silence. It dropped both followers and sent inline chunks. | Recipients report progress, and pass on that of their successors. |
| One of 20 s | A new connection took over 2 s through a saturated link. | A connection or a dial fails only if the peer is silent on all connections. |
| One of 62 s, with a client p99.9 of 457 ms | One machine was silent for over 2 s. Both followers were then omitted for 30 s, which again meant inline chunks. | A follower is first omitted for 3 s, and for twice as long each time. |

Only the first change was measured by itself: its failure did not recur in 36 moves.

## Topologies

The links were not alike. One machine sent 110 MB/s in all, and its neighbor 500. Plain TCP, in MB/s that reach each replica:

| | To shard 1 | To shard 0 |
| --- | --- | --- |
| One sender (the slow one, to shard 1), one chain | 70 | 62 |
| One sender, two chains in opposite orders | 90 | 76 to 102 |
| One sender, fan-out | 37 | 100 |
| Two senders, two chains | 289 | 92 |
| Two senders, fan-out | 205 | 328 |
| Half an hour later: two senders, six chains; fan-out | 259; 159 | 161; 341 |

No fixed topology wins. A chain is bound by its slowest forwarder, and a fan-out by a third of the senders' links. Seconds of the real snapshot:

| Variant | Snapshots | Median |
| --- | --- | --- |
| One sender, two alternating chains (the old design), before progress reports | 36.6, 87.4, 20.9, 20.4 | 29 |
| One sender, the chain with fewer tables in flight, the same run | 28.9, 15.9 | |
| One sender, fan-out, the same run | 24.8, 24.5 | |
| One sender, six chains, the same run; with 16 tables in flight | 11.3, 11.4; 10.6, 11.7 | |
| With progress reports: one sender, two measured chains | 10.2, 14.2, 15.9, 17.5 | 15.1 |
| One sender, two chains and fan-out | 12.1, 15.1 | |
| One sender, six chains | 10.9, 12.5, 14.1, 15.8 | 13.3 |
| Two senders, two chains | 12.5, 13.5 | |
| Two senders, six chains | 9.5, 11.0, 9.6, 15.9 | 10.3 |
| Two senders, two chains and fan-out | 10.5, 9.0, 18.6, 10.4, 11.8, 19.7 | 11.2 |
| **Two senders, six chains and fan-out** (chosen) | 10.7, 8.8, 9.8, 11.0, 12.0, 8.5, 10.8, 10.9, 11.7, 10.2 | 10.8 |
| The same with 12 tables and 3 ranges in flight | 10.6, 9.2, 12.2, 62 (the stall above) | |

The chosen variant is not the fastest at the median, but it had no slow run, because it works in both directions of the first table: towards shard 0
half of its bytes fanned out, and towards shard 1 a tenth. It ran at 220 and 265 MB/s of tables, which is 85% and 78% of the better plain TCP figure of each direction. The
clients' p99.9 did not differ between the variants, although the destination's leader now forwards. The losers are subsets of
`protocol.Path` and a snapshot without an assistant, so their code remains; 1dc4965 has the old design.

**Dividing the work.** The protocol needed no change, since a chunk may come from any snapshot. But two replicas' files end at different keys, so the
assistant must encode both ends of a range: 22 to 24% of its bytes were deltas, against 19% of the sender's. Not built: working from opposite ends, which needs no encoding but loses
half the snapshot in a failure, and passing the cursor between the senders, which also cuts one file at each handover. With two ranges of three parts in flight
the assistant carried 33 to 57%. It helps only while it has no snapshot of its own, so a plan's concurrent moves keep one sender each.

**Wrong guess.** The first probe showed no gain from six chains over two, and I nearly left them out. The real transfer gained most from them.

## Beside Redis

19561f5 and Redis 8.8 alternated three times, with two moves each; [the manual](figures-of-0.2.0.md#data-larger-than-memory) has the latencies.
slotkv moved 267, 266, 171, 114, 258 and 240 MB/s, and Redis 67, 88, 69, 89, 70 and 90. That is **3.2 times at the median, not 4**. The p99.9 during and
after a move was at most 1.2 times that before it. The four fast moves took 11 to 12 s, of which 9.4 to 10.5 were the snapshot: about 260 MB/s of tables, where plain TCP had reached 259 and
341. The rest is the change stream and the last warming. Four times Redis would need 9.2 s in all, and the slower direction's links need 9.8.

The two slow moves had no failed table. Their run began overloaded (p50 of 31 ms before any move), and the machines lost 76 to 743 s to their hosts in 48 minutes, but I
did not record the pace or the steal time of that minute. The table that the manual had before (358dab3, other machines): 231, 215, 212, 185, 213 and 83 MB/s against Redis's 51, 87, 107, 112, 89 and 115.

## Warming

The cutover also waited 2.2 to 3.0 s for [warming](warm-leaders.md), which could start only after the last table, because each ingestion dropped the
cached reads of all importing slots. It now drops those of its own key range, and each completed slot is warmed during the snapshot. The wait
is 0.5 to 0.7 s with four slots. A single slot gains nothing. Warming by key range inside a slot was not built: it would
have to keep cached absences across an ingestion.

## One machine

1 GB of incompressible 1 KB strings at 30,000 ops/s, on six cores. **Half of the regression was warming.** A SET that creates a key counted as a read
of it, so the destination loaded 196,000 keys that had only been written: 4.9 s of a move of 10.5 s. Lookups of absent keys are no longer counted, and 4,000 to 8,000 keys are loaded.

The other half, the tail, is the pacer's threshold. Its baseline of 10 s still held the end of the load, so it was 17 to 25 ms where the clients' p99.9 was 4.
On an idle machine, alternating:

| | MB/s | p99.9 before; during, ms |
| --- | --- | --- |
| 94888bb | 265, 293, 265 | 5, 3, 4; 11, 15, 13 |
| Warming fixed | 264, 282, 220 | 28, 4, 4; 21, 29, 22 |
| and a fixed pace of 200 MB/s | 167 | 5; 22 |
| of 300 | 232, 246, 252 | 4, 6, 13; 13, 12, 16 |
| of 450 | 320 | 4; 30 |
| A second series: 94888bb | 293, 334, 279 | 5, 3, 4; 8, 10, 10 |
| The baseline at most twice its median second (kept); the threshold was 12.5 ms | 255, 256, 264 | 4, 3, 4; 14, 10, 11 |

Above about 330 MB/s the six cores saturate. Below that the tail is 10 ms or more at any pace, three times that before, as at 94888bb. **The rate is still 13% below that of 94888bb,**
which is the 0.45 s of the last warming; 94888bb warmed nothing here. In a profile
the three recipients took 25% of the CPU time, the sender 17% and the source's compactions after the load 17%.

## CPU

Seconds for one move without traffic, in each direction. The figures of 94888bb are from [other machines of the same kind](bulk-transfer.md#results).

| | Each sender | Each recipient | All |
| --- | --- | --- | --- |
| 94888bb | 32, 34 | 10.7 to 15.7 | about 72 |
| Now | 8.1 and 6.6; 9.0 and 5.6 | 8.9, 10.4, 7.6; 8.8, 6.7, 8.0 | 43; 39 |

**A recipient's CPU is down by a third, not by half.** Of its 7.4 s in the transfer, socket reads are 1.4, decryption 1.3, the direct writes 1.8,
forwarding 1.7 and copies the rest. It now reads 256 KiB at a time beneath TLS, instead of one record; that was not measured by itself. A pure fan-out
would save the forwarding, and was 30 to 40% slower in one direction. Go has no kernel TLS.

## Rebuild and pacing by machine

A rebuild's tables now use the transfer, and Raft's snapshot stream carries only their list. Its own framing is gone. The leader still sends alone, so the limit is
one pair of machines. An idle follower received 2.49 GB of tables in 14.9 s (one run; 38 s before, on other machines). That is 168 MB/s, where eight plain
connections had carried 185 just before, and three quarters of a migration's rate.

A transfer asks every leader on the machines that send and receive it. A coordinator for each machine would need an election or a shared file, and each leader already
divides its rate among those that ask. Followers of other shards are not observed: a quorum hides one slow follower, and asking their leaders would tie
each transfer to the tails of 24 shards.

## Other settings

Each row is one run at 6,250 ops/s. The delayed ones had the pacer variant of the next section. Links are plain TCP from both senders, in MB/s for each replica.

| Setting | Moves, MB/s | MB/s of tables; links | p99.9 before; during; after, ms |
| --- | --- | --- | --- |
| Round trip of 2 ms, that variant | 284, 263 | 263 and 252 | 47; 62, 66; 88, 70 |
| Round trip of 4 ms | 252, 259 | 254 and 272; 320 and 379 | 54; 76, 67; 67, 82 |
| Round trip of 12 ms | 227, 216 | 236 and 229; 308 and 262 | 125; 131, 124; 203, 211 |
| Four shards, two nodes on each machine; a third shard with a third of the traffic shares the first one's machines | 269, 112, 297, 117 | | 47; 68, 40, 58, 41; 34, 46, 35, 58 |

With shared machines both moves towards the third shard's machines were slow, at an unchanged tail. That leader's pacer is the suspect; it was not traced.

**A hot slot beyond the cache.** With 2 million keys of 256 B in one slot, a shard of these machines completed only 71,000 of 80,000 writes/s *before* any move (p50 438 ms).
Both moves converged, in 7.7 s on average with holds of 27 and 33 ms, but the queue grew to 10 s and 10,840 operations timed out. That target is missed for lack of capacity.

## The large sorted set, and a pacer that is too careful

30 million members in ascending order are 3.8 GB of tables. They moved beside 5,000 ops/s on small cached keys. An earlier run on other machines had taken 21 s.

| | Seconds | Other slots' p99.9 before; during, ms |
| --- | --- | --- |
| 19561f5, directly after the load | 102 | 20; 30 |
| Back, after a restart | 58 | 17; 21 |
| With a geometric tail inside the histogram's buckets, and a factor of 1.5 (not kept) | 42 | 15; 24 |

The first run restarted its snapshot twice. One base lay under 286 MB of newer data. At a low pace more than 1 GiB was staged behind that part, which counted as no
progress. A base now needs a delta of at most twice its size, and the limit is 4 GiB. The later runs had no such base, so only a unit test shows that change.

**The pacer held all three runs at 35 to 120 MB/s,** a third of the links' rate or less, although the clients' tail stayed below 1.7 times its earlier value. Its
threshold of 12 to 15 ms lay inside the bucket from 8 to 16 ms, so a part of every commit that took 9 ms counted as slow. The variant moved faster and had a longer
tail, which is the same trade-off at another point, and it failed one of the pacer's simulations. Finer buckets are the next step. **The set does not move at the players' rate.**
