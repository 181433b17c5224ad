# Loading a sorted set in scattered order: sorted runs

**The target of 150 s for 30 million members is missed.** They load in 361 to 379 s. Before, 5.7 million took 163 s, and a load with a move did not end in 18 minutes.

The setting is three virtual machines of 4 cores, each with one replica of both shards at `--memory 512MiB`, and a fourth for the client. The page cache was not limited. The client has
four connections that each send `ZADD` with 500 members. Such machines vary up to twofold.

## The ceiling

| Load, before this change | Members a second | Leader's CPU time for a member | Of that, under the tag's lock | Checkpointed for a member |
| --- | --- | --- | --- | --- |
| Scattered, at 3.7 million | about 35,000, and falling | about 54 µs | 24 µs | 535 B |
| Ascending, all 30 million in 281 s | 107,000 | 20 µs | 5 µs | 157 B |

The scattered load spent its time on what [sorted-set-index.md](sorted-set-index.md#loading-in-scattered-order) says: reading a leaf, rewriting it with its counts, and compacting both.

The ascending load only appends to the index, so **281 s is what a free index would give**. The rest belongs to the members' own keys, which are in hash order in either load: a lookup that finds
each absent (4.7 µs) and their compaction (7 µs). The lock was idle half of the time, because the four connections wait for their commits. 150 s would need each request to take 10 ms, where it takes 19.

## Options

| Option | Verdict |
| --- | --- |
| Read the pages before taking the lock | Not built. 54 µs on four cores are still 400 s at the rate of 3.7 million members, and it writes as much. |
| One storage key for each entry, with counted buckets | Not built. It has no fewer storage operations, and has the tombstones that ruled it out before. |
| Buffers in the branches | Not built. Every later query would read the buffers on its path. |
| **Each batch is a sorted run; runs merge in tiers of 16; the sweeper merges all at the end** | Chosen. A member costs about 1.1 storage operations, and the set ends as the same single tree. |

I had rejected a buffer of recent inserts, because merging it touches a leaf for each member. That holds for a merge into the large tree, and not for merges of runs of similar size, which are sequential.

A run is another tree in the same page space, so the existing insert, scan and detach serve it. A merge step moves the lowest entries of its sources to its target, and each entry is in exactly one run
at all times. So any command, a failover or a migration may come between two steps.

| 4 million members, alternating | Before | With runs (d363ea8) |
| --- | --- | --- |
| Load, s | 108.6, 115.8, 111.0 | 38.1, 37.9, 36.3 |
| `ZRANK` p50 in the 3 s that begin 2 s after it, at 1,000 operations a second on the set, ms | 4.8, 9.8, 5.5 | **377, 485, 37** |

On two machines, 2 million members loaded in scattered order while leaders were killed 10 times and the slot moved 9 times in all. Every member, and 4,000 ranks, were then right on each (38b73af).

## What runs cost

A query searches every run, and there are about 35 at the end of this load. So only a set that gets over 10,000 scattered members a second in batches has any. Ordinary inserts at that rate hold its lock for a
quarter of the time or more.

| 30 million members, one run each | Ascending, before | Scattered, first version | Scattered, final version |
| --- | --- | --- | --- |
| Load | 281 s | 361 s | 379 s |
| Move, which starts 14 s later | 22 s | 125 s | 112 s |
| Operations a second that the set served during the move, of 1,000 offered by 16 connections (from its growth) | about 290 | about 180 | about 390 |
| Longest write on another key | 179 ms | 141 ms | 173 ms |
| Largest resident memory | 468 MB | 454 MB | 454 MB |

No answer was wrong. The first version (68322bf) found a rank by bisection, which searched each run about 20 times: a `ZRANGE` took 19 ms, and the sweeper got 7% of the leader's busy time. The final one (d363ea8) interpolates, and merges
the small runs first. It also keeps the pages of the tail between appends, which cut the appends from 1.9 to 1.3 µs for each loaded member in a profile; the whole load shows no gain from that.

**The set was still slow after the move**, 130 s after the load. The sweeper queues for the lock behind the clients, so a saturated set merges slowly; the time until 30 million members are one tree was not measured.
The move competes with that merge, and carries its effects.

On one shared machine, 6 million members loaded in 41 s and were one tree 16 s later, with one client querying. Its `ZCOUNT` took 2 to 3 ms and its `ZRANGE` 4 to 11 ms until then, and both about 0.6 ms afterwards (one run).

The known bug `scattered_load_slows_sorted_set` shows the cost with up to 2 million members: `ZRANGE` took 11 to 13 times as long as after an ordered load.
The minutes of a set of gigabytes need a load that exceeds a script's 5 minutes.
