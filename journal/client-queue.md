# Bounding a queue that the node cannot see

## Problem

[A shard without spare CPU time](bugs/controllers/move-without-spare-cpu-delays-writes.md) answers fewer commands while it moves a slot. An open loop with a bounded pool queues the excess, and the
node sees only busy connections. With six nodes on one core at 80% of their closed-loop rate, the longest write took 9.5 s.

Doing less work cannot fix that. The destination applies each write again, which needs more than the spare 20%, so the change stream catches up only if writes wait or are refused.

## The rule

A leader compares its rate of answers with that before the migration, and integrates the shortfall. By Little's law, the sum of the latencies gives the commands in flight. That number
rises when an open loop exhausts its pool, and cannot in a closed loop. Above the limit, the migration's divergence policy applies. The destination asks the source for the demand of its slots, and continues for 15 s.

## Attempts

Each run has two moves of `bench --workload hot-slot --keys 200000 --pipeline 16`. The machine had a load average of 40 to 250, and its disk was shared.

| Variant | Longest write at 80%, ms | Other results |
| --- | --- | --- |
| None | 9,503 | |
| The shortfall alone, limit 100 ms | 165 | It never stopped refusing, because its estimate could not drain. |
| Only while concurrency has risen, limit 200 ms | 428 | A closed loop had no refusal. |
| Limit 150 ms less the latency, at least 50 | 383; 746 on four cores | At 20% of the rate it refused 6,299 writes; the longest took 146 ms. |
| 225 ms, at least 125 | 447, 750 | At 20% it refused none, twice. |
| 200 ms, at least 125; the first interval no longer lowers the usual rate | 385, 348, 1,409; 803 on four cores | In the slow runs, refusals themselves took 978 and 499 ms. At 20% it refused 9,168 writes around a stall of 795 ms. |
| **The same, only while the processors are under 15% idle** | 471, 356, 344 | The slowest refusal took 512 ms. |

The last condition came from the main job. On a quiet machine with 4 cores a node, a cold shared disk made the rate dip, and the previous variant refused writes in two of six moves. A stock client
sees a refusal as an error and a wait of under 2 s as none. With the condition, six moves on another such machine refused nothing, and their longest writes took 191 to 1,147 ms. **So a cold shared disk still breaks 500 ms at the mean load**; 0.4.0 took 277 to 905.

A router passes the refusal on as an error, and the rule fired once in [a zone's loss](zone-loss-at-scale.md). [Routed writes](#routed-writes) are therefore exempt, and can still wait for seconds.

**The kept variant met 500 ms in its three runs. Its predecessor, which acts alike on a saturated core, missed it in two of four on a busier machine.** About half of the writes are refused meanwhile, more than the shortfall, because a refusal also blocks its connection's writes for 100 ms.

The virtual-time test first had syncs of 45 ms at 1,000 writes a second. Commits alone then took up to about 200 ms, and only the eager limit of 150 ms kept it under 500. It now has 22 ms at 2,000.

A change of the load's shape [looked like a queue](bugs/migration/changed-load-refuses-writes.md), so refusals now need a tenth of the commands as writes to the moving slots, and end if they do not help.

A later check on a machine with a load average of 50 to 250 had worse results. Without that fix, the longest write took 465 to 909 ms in seven runs and 10 s in two. With it, it took 379 to 541 ms in four runs and 9 to 10 s in six.
In eight alternating runs among these, each variant had two slow ones. Those had few refusals or none. Five further runs recorded the rate before the move. The two slow ones were already 6 and 19% short of the offered rate, which the rule does not cover. The other three took 385 to 561 ms.

## Routed writes

d1b998c5 applied the rule to routers too, and was reverted. A router refuses the rest of a pipeline by itself, so the node also had to count those commands as answers.

Six nodes shared one core, and the router had its own. Each run has two moves at 80% of the closed-loop rate, on a machine with a load average of about 100.

| Longest write, ms | Exempt | d1b998c5 |
| --- | --- | --- |
| Direct | 330 | 313 |
| Through a router | 2,933 | 354, 272 |

**It met the promise, and caused errors in a zone's loss.** On 22 machines, its 611 refusals were the only bad operations of 15 million; without them no write would have taken 1 s.
On one busy machine, four kinds of zone faults had 113, 3, 136 and 41 bad operations against none, and 112 of 7,200 operations failed without a fault.

No threshold separates the two cases in time: the promise needs a refusal within about 300 ms, and a fault's burst lasts longer. A rule that waits for seconds would meet neither the promise nor the limit of 2 s, and was not built.
`--on-divergence refuse` does not help routed clients either, because only direct writes count towards the tenth. **So the promise is still broken for routed writes on a shard without spare CPU time.**

The original syncs of 45 ms were tried again on virtual time. The longest write took 265 to 435 ms in 30 runs, directly and through a router. So the test's 22 ms hides no miss,
but the margin falls with the latency of a commit: the rule cannot bound the commits of a write that it has admitted.

A changed load now ends its refusals after a second in which they never raised the rate above the earlier one. Before, they lasted 1.3 s divided by the relative fall of the rate.

The demand of slots that have left is subtracted from the earlier rate, so that it is no shortfall for the shard's next move. That came from reading the code, and only a unit test shows it.

## Long writes at the mean load

One full-size slot moved 26 times under 6,250 ops/s, with two thirds of the tables evicted, on a busy machine. The longest writes took 258 and 264 ms, and the others at most 204.
In the last 14 moves, `SLOWLOG` attributed the slowest requests to table reads (up to 315 ms) and commits (up to 173 ms), and none to the cutover's hold. Both use the one shared disk.
In one move reads took 1.2 s although no request took over 340 ms in a node, so the rest was the client's queue. The rule refused 8,756 writes in that run, because other load kept the processors busy.

With idle processors it refuses nothing, so that queue is the likely cause of the writes of 1.1 s with four slots. Those were not reproduced, and no fix was tried: the pacer needs several 100 ms, and refusals would turn waits of under 2 s into errors.

## Not covered

- Reads, and writes to other slots, are never refused. A shard that was overloaded before the move has no shortfall.
- A CPU quota leaves the processors idle, so it does not count.
- A new leader has no earlier rate. The destination does not protect its own clients before the cutover.
- The simulation's schedules have too few clients to reach the rule. Its mutants are in `test/migration`.

## The rate of a move

Alternating with 0.4.0 (163-273 and 102-107), full-size players moved at 236 to 365 MB/s away and 83 to 220 back, and later at 165-226 and 135-144 ([figures](../docs/performance.md)), against 127 for Redis away, in one run. Three copies of 2.2 GB of tables at 1,780 MB/s allow 780 MB/s of player data,
so that is 11 to 47% of the disk. The snapshot takes 85 to 95% of a move, and the senders and receivers use about one core each. The slow moves back had slow commands, so the pacer is the suspect.
The new [scan](parallel-snapshot-reads.md) was the only change for this rate, and its gain was not separated from those of other work. A faster ramp of the pacer was written and not measured.
