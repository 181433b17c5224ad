# Plans for a full-size hot event

## Problem

A plan joined all slots between two shards into migrations of up to 4 GiB, in slot order. With slots of 500 MB on disk, a hot
source got no relief until eight of them had been copied. The automatic mode also started no migration on a shard whose
latency had doubled, which is the normal state of a hot source and of a destination that has just received hot slots. And the
predicted duration was 4 to 5 times too low: it assumed 100 MB/s for each of two concurrent migrations, which shared 48.

## Decisions

- A plan by load sorts slots by load for each byte and closes a migration at 128 MiB. Small slots still share a cutover.
  Plans by bytes and drains keep 4 GiB, because nobody waits for their relief.
- Only a window's plan backs off. Transfers now pace themselves by the clients' tail.
- The estimate uses the rate of a shard and of a machine: bytes over the time in which at least one migration ran. Of a
  migration's two shards the faster is taken, because the other was not the bottleneck. Import limits cap it.

The old grouping was not measured at full size, so the gain of the first two is unknown.

## Measurements

Four shards on 12 machines of 4 cores, `--memory 512MiB`, at most 1 GB of page cache. Shard 0 has 12 full-size slots of mixed
shapes (8.7 GB, 6.2 GB on disk) and all the traffic, so the imbalance is 4. The fewest bytes that reach 1.2 are nine slots,
about 5 GB. Between runs the slots moved back to shard 0 without traffic. No answer was wrong.

| Commit | Ops/s | Moves for each shard | Duration | Predicted | Longest write |
| --- | --- | --- | --- | --- | --- |
| c09072d, automatic mode | 6,250 | 2 | 43 s to an imbalance of 1.15 | 47 s, without history | 129 ms |
| c09072d, `rebalance --by load` | 6,250 | 2 | 29 s | 34 s | 684 ms |
| | 6,250 | 4 | 41 s | 42 s | 2,130 ms |
| | 6,250 | 2 | 52 s | 42 s | 2,277 ms |
| | 6,250 | 4 | 69 s | 42 s | 13,369 ms; 28,589 operations timed out |
| c528649, `rebalance --by load` | 5,000 | 2 | 42 s | 44 s | 58 ms (107 in 20 s before it) |
| | 5,000 | 2 | 32 s | 44 s | 96 ms (94) |
| | 5,000 | 2 | 34 s | 43 s | 93 ms (77) |

In the first run the imbalance fell in steps from the sixth second on: 3.4, 2.7, 2.2, 1.9, 1.5, 1.1.

**The runs at 6,250 ops/s got worse each time, and I did not find out why** (but see [below](#the-growing-stalls)). That rate is near the capacity of a shard with
this much data (p50 was 23 ms before any migration), and each run began 20 s after 5 GB had been imported. They had no control
without a plan. The last three runs changed both the commit and the rate, so they do not show that the cause is gone.

Four moves at once were no faster than two, so the default stays. Two followers of the source sent 770 MB/s together over plain
TCP, which would carry the nine slots in 6.5 s. The plan takes five times that. A slot takes 4.4 s at best, and I have not
divided that among pacing, copying, catching up and warming. The estimate is within 30% in six of eight runs; the history
includes the slower moves back into one shard.

## The same load at 8426b75, with two shards

Seven other machines, the same 12 slots, 6,250 ops/s. Nine slots moved four times, back and forth, in one run.

| | Before | During each move | After |
| --- | --- | --- | --- |
| Longest write | 67 ms | 145, 114, 354, 101 ms | at most 124 ms |
| Write p99.9 | 65 ms | 173 ms | 89 ms |

The moves ran at 169-208 MB/s. No operation failed and no answer was wrong. The growing stalls did not recur, but the commit,
the machines and the number of destinations all differ, so their cause is still unknown.

## The growing stalls

The first topology again: four shards on 12 machines, the same 12 slots, 6,250 ops/s, and the slots moved back without traffic
between plans. A throwaway patch logged each second the levels, compactions, lookups, block reads, CPU, steal time and collections.

Three plans had longest writes of 67 to 132 ms. The next four had 778 ms, **17.8 s with 66,221 timeouts**, 1.5 s and 449 ms. In the last three the
stall began 2 to 3 s **before** the plan, in the second of a checkpoint. The leader, in the seconds around that of the worst:

| | Tables | Cache misses | Block reads of the point reader | User CPU |
| --- | --- | --- | --- | --- |
| Before the checkpoint | 858 | 10,804 | 10,701 | 1.3 cores |
| After it | 865 | 5,907, the most that it could serve | 4 | 2.0 cores |

**The cause was the quota of descriptors.** With `ulimit -n` at 20,000 the [point reader](point-reads.md) may hold 833, and it left any
further table to Pebble for good. That looked like a gradual loss. But the tables that come last are those of the next checkpoint, which together span
all keys, so every lookup went to Pebble's `Get` at once, with a third of the descriptors. The capacity fell below the load, and the open loop queued.

Migrations only brought the store to that count. Each part arrives as a base and a delta, and Pebble does not merge the small deltas while their level is
below its target. The same 6 GB had 390 tables after one import and about 1,100 after several, where the count stayed. Two shards had not
shown it, perhaps because four moves were too few. A shard of 50 GB would have passed the largest quota, 2,730, without any migration.

| Suspect | Finding |
| --- | --- |
| Compaction debt, level 0 | At most 5 sublevels during the stalls, and apply was never throttled. |
| Page cache, disk | Fewer device reads during the stall than before it. |
| Steal time | Up to 8% on that leader, before and during it alike. The stall also came on a machine without. |
| The transfer | It had not started, and then ran at its floor. |

| Option | Verdict |
| --- | --- |
| A larger quota | Moves the collapse to a larger store. |
| Fewer tables: encode small bases again, or compact after an import | Not built. It costs CPU for every move, and a large store still reaches the quota. |
| Descriptors as a cache of their own, with the metadata kept (2c355ef) | Chosen. Reopening reads nothing. On the same stores, with 1,100 tables, no lookup fell back. |

With only that change, the next three plans had longest writes of 139, 79 and 125 ms. I did not run c09072d again. It has the same
quota, its machines were of the same kind and its stalls grew in the same way, so I take this for their cause too.

A table whose range deletes do not fit into half of the metadata cache still falls back in this way. No run reached that, and
`store_lookup_fallbacks_total` now shows it. The pacer also took any baseline as normal, so after an overload a transfer could cause 500 ms; its threshold
now has an upper bound, except in an urgent plan. Only the simulation measures that.

## Relief at the speed of the links

**The 6.5 s were not the links' limit.** They left out that each byte must reach three replicas. Plain TCP from two followers along both
chains of each destination, 1.68 GB for each of the three at once, took 14.2 and 12.1 s. Three timed tests gave 335 to 374 MB/s, and sending from the leader too added nothing.

Where one slot's 5 to 46 s went:

| Part | Time |
| --- | --- |
| Planning and admission | 0.1 to 0.2 s; the automatic mode first waits 6 s |
| Ramp of the pacer from 96 MiB/s, shared by two moves | about 1 s |
| Copying | 4 to 5 s unpaced. Every spike of the leader's tail, from a checkpoint or from steal time, sent the rate to 32 MiB/s, and it took seconds to recover. |
| Catching up, warming (0.1 to 0.3 s) and cutover | 0.3 to 1 s |

So the pacer, not the number of moves, had set the duration. It holds the tail within 1.6 times its usual value, which a night's plan
needs. In an event the promise is 500 ms, and each second of delay is a second of overload. A plan that relieves a hot shard is therefore **urgent**.

| Step | Duration | Longest write |
| --- | --- | --- |
| d022e4c, two moves at a time | 52, 74, 58 s | 132, 67, 100 ms (the first 50 s of each) |
| Six moves, a threshold of at least 100 ms, a start at 384 MiB/s (2c355ef) | 27, 23, 18 s | 139, 79, 125 ms |
| and no bound by the achieved rate until a reduction (1fb7bbd) | 16 s | 152 ms |
| and [both followers for each move](bulk-transfer.md) (59ac358), five successive plans | 10.3, 10.2, 10.6, 15.8, 12.6 s | 508, 80, 169, 94, 79 ms |

The rows ran in this order on machines whose speed drifted, so the last three do not isolate their steps. These then alternated on 59ac358, with `--min-ops` raised to make a plan ordinary:

| Plan | Duration | Longest write |
| --- | --- | --- |
| Ordinary, two moves | 44, 41, 44 s | 80, 48, 44 ms |
| Ordinary, six moves | 24 s | 176 ms |
| Urgent; the second with another leader | 10.3, 13.1, 15.6 s | 120, 128, 93 ms |

The eight urgent plans moved 5.2 to 5.8 GB in 0.8 to 1.3 times the 12.1 s that plain TCP had needed for 5.0 GB just before the first. They can be faster than
that test, because the transfer also uses other paths than its two chains. No operation failed and no answer was wrong. The p99 during a plan was about twice that before it.
The automatic mode needed 21 s from the onset (one run, longest write 86 ms), which is 1.7 times the links' time: its plan started after 8 s. That delay stays, because it keeps a
burst from moving slots, and is a tenth of an event that moves 25 GB. After all these runs every record was read back, and `verify` passed.

- **Sending from the leader too** is in 9923e3d and was removed in 7c1c714. The destinations' links are the limit, so it cannot gain. Its cost is not known:
  the commit message blames it for the 778 ms, but that run had a follower down, and probably met the quota of descriptors.
- **The last parts of a move** trickle on one slow connection for up to 4 s. The rate followed them down, and the next move started at a fifth of the link.
- **On an overloaded source** all six moves ran at 5 MB/s, and none ended before 48 s. Commands that stay slow for a second at the floor now become the baseline.
  At 15,000 ops/s, which had queued for 6 s before the plan, it then took 24 s, and the queue was gone after 18. Giving a low rate to the oldest move alone was not built.
- **Catching up** allocated all of the log that it read, 0.95 GB in a minute with a plan. It now reuses one buffer. I expected that to remove the peaks at 11,000 ops/s, and it did not.

**At capacity the bound is missed.** At 11,000 ops/s the source has peaks of 160 to 880 ms before any plan. Four plans there had longest writes of
893, 188, 541 and 516 ms, mostly in the seconds of a cutover and a checkpoint. On a slower leader with peaks of 360 ms at 6,250 ops/s, it was 578 ms. No operation failed.
In a fifth run the leader fell 4 s behind before the plan and collected garbage 12 to 19 times a second, with no lookup falling back. The plan ended that in 11 s, after
a write of 7.4 s and 854 failed operations. That overload is not traced further.

**The 508 ms** came 10 s after its plan had ended, on the source, and the moved slots had at most 91 ms. The slow log shows commits of 184 ms on an idle leader. All
three replicas were deleting the moved tables, and two had up to 12% steal time. I could not tell the disk from the network.

## Estimates

A source that sends to three destinations is as fast as their sum, so an urgent export counts a third. The slowest destination ends the plan, so each has its
own rate, from its last eight migrations of the same urgency.

| Plans on 59ac358 at 6,250 ops/s, in order | Error of the estimate |
| --- | --- |
| Urgent | +118%, +75%, +32%, -28%, +6%, +44%, +11%, -20% |
| Ordinary, two moves | +3%, -20%, -28% |
| Ordinary, after changing to six moves | +94% |

**That is within 30% in 7 of 12 plans.** The first three still had the history of slower builds, and the last that of two moves. The others are 7 of 8. The same plan
took from 10 to 16 s, so no estimate from history can do much better on these machines. With the earlier window of 200 migrations, the error had stayed at +21% to +64% for four plans.

## The onset of an event

At 240 shards an operation took 2.7 s when 100 clients each opened 60 connections to each hot shard. The same for one shard, with a machine for each node:

| Scenario | Slowest operation |
| --- | --- |
| 6,000 connections from six machines at once, each with `AUTH` and one command | 354 and 276 ms; 37 ms when spread over a second |
| `--hot-event` takes a shard from 6,250 to about 15,000 ops/s, and six of eight clients open up to 1,000 connections each to it | 154 ms, and at most 45 ms a second later |
| The same on 94888bb | 48 ms |

The listen queue never overflowed. So connections and load alone do not cause that stall, also in the released server, and I changed nothing. What this leaves out is six
nodes on each machine, of which one had 20% steal time, and load machines that were already too slow. The difference between 154 and 48 ms is from one run each, and is not traced.
