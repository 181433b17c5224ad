# Writes queue in their client while shards without spare CPU time move a slot (fixed for direct connections)

**Found by** the [scheduler's measurements](../../scheduler.md#the-whole-round-against-e6dd6b0) (J15).

**Symptom.** `bench --workload hot-slot --rate 80000 --pipeline 16 --cutovers 3` had writes of seconds. All six nodes shared four cores in these runs:

| Machine | Longest write | Slowest request in a node |
| --- | --- | --- |
| Otherwise idle, a5c1d320 | 39, 36, 47 ms | 18, 25, 33 ms |
| The same, alternating, 0.2.0 | 211, 164, 196 ms | 55, 57, 59 ms |
| Load average 156, a5c1d320; only 65,000 writes/s before the move | 10 s | 130 ms |

So it is no regression now. On one core, at 80% of the closed-loop rate, a write took 2.2 s, and at 20% 74 ms.

**Cause.** A move raises the CPU time of a write from 24 to 40 µs. A rate above the remaining capacity queues in the client, behind its 64 connections.

**Fix.** The source [estimates the queue in its clients](../../client-queue.md), and applies the divergence policy to direct writes. The script's longest write fell from 8.3 s to between 334 and 651 ms in eight runs.

**Cost.** About 60% of that script's writes are refused during the move, where all of them waited before.

**What remains.** Writes through a router still wait for seconds. So do those of a shard whose load is mostly reads or on other slots, that was overloaded before, or that a CPU quota limits. The measurements below precede the fix.

**With `import-limit --keys-per-second 50000`** and one cutover, every migration ended, in 36 to 45 s. On the idle machine the longest write during it took 240, 179 and 215 ms; the first of these runs had steal time,
and a write of 778 ms before the move. On six cores of the shared machine it took 41, 52, 48 and 342 ms, and in two runs at load averages of 41 and 66, 3.0 and 3.4 s. No request took over 235 ms in a node.

**A slower copy does not avoid it.** At 80% of a core, applying each write again needs about another 50%, so the change stream catches up only if writes queue or are refused. The script with
`import-limit` at 2 and 6 MB/s had writes of 2.1 and 8.6 s, against 4.5 s without. Each ran once, and other load already caused writes of over a second before those two moves.

**Test.** `TestWritesDoNotQueueInClientsDuringAMigration` (removed in 6a1f1db4) in `test/migration`, `client_queue_test.go` in `internal/migration/protocol`, and the known bug `move_without_spare_cpu_delays_routed_writes`.
