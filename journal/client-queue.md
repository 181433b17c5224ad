# Bounding a queue that the node cannot see

The estimate was [deleted](run-to-completion-and-admission.md) in 6db0dc08.

## Problem

[A shard without spare CPU time](bugs/controllers/move-without-spare-cpu-delays-writes.md) answers fewer commands while it moves a slot. An open loop with a bounded pool queues the excess, and the
node sees only busy connections. With six nodes on one core at 80% of their closed-loop rate, the longest write took 8.3 s.

A trace of the source's counters every 25 ms shows where those seconds go. The cutover's hold took 4 to 78 ms. All 1,024 commands of the client were in flight from the first 200 ms on, and each was
answered within about 60 ms. But the rate was 55 to 70% of the offered one for the whole move of 10 to 13 s, half of it in the snapshot and half in the change stream and the warming.
So the queue grew by about half a second each second. A slower copy only prolongs that, because the destination's second application of each write needs more than the spare 20%.

## The rule

The source's leader integrates the shortfall of its answers against its earlier rate. By Little's law, the sum of the latencies gives the commands in flight. That number
rises when an open loop exhausts its pool, and cannot in a closed loop. Above about 200 ms of queue, the migration's divergence policy applies.

## Attempts

The first form is in commit 5fb7e24e, whose `journal/client-queue.md` has its six variants. The runs below used the known bug's script, up to four at once on their own cores and a shared disk.

| Variant | Longest write, ms | Why it missed |
| --- | --- | --- |
| None | 8,290 | |
| 5fb7e24e: the earlier concurrency is the median of five intervals of 500 ms | 569, 5,898 | A shard at 80% exhausts the pool for half of the time. The median was 867 of 1,024 commands, and could not rise by the required 40%. |
| The lowest concurrency of 24 intervals of 125 ms that had the usual rate | 336, 447, 500, 2,359 | The disk slowed down late in the move, so the processors were idle and the refusals ended. |
| **The same, and idle processors prevent only the first refusal** | 334, 363, 393, 471; with two moves 393, 418 | |

Four runs of the final code took 338, 375, 537 and 651 ms. With the kept variant, a closed loop had no refusal in two moves. At 35% of the closed-loop rate on the slowest core, a fifth of the writes of two moves were refused, and the longest took 819 ms.

5fb7e24e also sent the slots' demand to the destination, which went on refusing for 15 s. That was left out: in the 5 s after four cutovers without it, the longest write took 210 to 367 ms.

## A change of the load

A lower rate with more commands in flight can also be another load. In 5fb7e24e, a shard whose pipelines of `GET` gave way to scripts refused all writes to a slot that had 8 a second.
So writes to the moving slots must be a tenth of the commands. The estimate is dropped if refusals lower the concurrency for 300 ms, or do not restore the earlier rate within a second.
A latency counts at its reply, so the replies after a stall looked like several times the commands in flight, and a closed loop of 50 writers on slow disks was taken for a queue. Each latency now counts for at most 50 ms in that comparison.
A closed loop whose client spends over half of each cycle by itself is indistinguishable from an open one, and is refused alike if the processors are busy. [Niced processes do not make them so](bugs/migration/nice-time-refuses-closed-loop.md).

## Routed writes

The work of 5fb7e24e had tried the rule for routers too. The longest write fell from 2,933 ms to 272 and 354. But it fired in a zone's loss, where its 611 refusals were the only bad operations of 15 million
on 22 machines. A fault lowers the rate and raises the concurrency for longer than the 300 ms in which the rule must act, and a router's clients must see no error then. So routed writes are exempt.

e9a16c8c tried to tell a fault from a queue. A lost zone takes a replica of every shard, so it refused routed writes only if no member's log had stood still for 150 ms in the last 10 s.
It ran alternately with its parent, three times each, at a load average of about 150 on 32 cores:

| Load through a router | Without | With |
| --- | --- | --- |
| The script's open loop: longest write during the move | 4.4, 4.6, 1.5 s | 6.7, 4.8, 1.2 s |
| 200 writers that wait 50 ms between writes, while both followers' links slow down by 20 ms each way: refusals | 0, 0, 0 | 875, 505, 1,650 |

The machine was too busy for the first row: in two runs the rule refused nothing, and writes were already late before the move. The second row decided. Those writers had no queue, and no write of theirs took over 332 ms.
The estimate cannot tell them from an open loop, and the router is the default path, so the attempt was undone.

## Not covered

- Reads, and writes to other slots, are never refused. A shard that was overloaded before the move has no shortfall.
- A CPU quota leaves the processors idle, so it does not count.
- There is no earlier rate for 3 s after an election or the end of another export. The destination does not protect its own clients.
