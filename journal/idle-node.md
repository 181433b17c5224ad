# The memory and CPU of an idle node

An idle leader had 18 MB of anonymous memory and a follower 7. The guess was the leader's per-slot tables, but they are
2 MB and mostly untouched. The allocation profile showed 12 MB of iterators: a new leader sweeps each of its slots once, and
opened two for each. The sweep now reads two counters first.

That gave 38 MB at first, and 41 MB after two minutes, because heartbeats make garbage and the runtime collects it only
every two minutes. A node that allocates less than 2 MB in 30 s now returns its garbage: 37.4 to 38.2 MB over four minutes.

Idle CPU is wakeups. Pebble's compaction scheduler caused ten a second, more than Raft's five. The store's sampler now
polls it, once a second when idle.

Nine empty nodes on six cores of a busy machine, three alternating runs of 10 s, all nodes' range:

| | Leader, MB | Leader, % of a core | Follower, MB | Follower, % of a core |
| --- | --- | --- | --- | --- |
| before | 46.2-48.0 | 0.88-1.07 | 36.0-36.8 | 0.57-0.82 |
| after | 37.4-38.2 | 0.67-0.85 | 35.9-37.1 | 0.33-0.45 |

The memory is the sweep's gain and the CPU the scheduler's. The same "before" took 0.59% on an idle machine, so the
target of 0.5% may be met there; that was not measured. What remains on a leader is five rounds of Raft heartbeats, one report
to the controller and two sweeps a second.

## Slots that were never written

With streams, imports and the other additions, the same leaders had 41.4 to 41.9 MB and their followers 39.3. The first sweep loaded every
slot, which touched its state in the leader, the overlay and the cache. The sweeper now skips a slot that has nothing on disk and was never written:
40.5 to 40.6 MB (one run each). That is still above 40 MB, and a node with data in its slots gains nothing.

32 MB of each figure are the binary's pages, which the kernel maps in large pieces and all processes of a machine share. The
node's own memory is 8.4 MB. `MADV_DONTNEED` on the binary would lower the resident size without freeing a page, so I did not build it.
