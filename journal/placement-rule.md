# One rule for machines and zones

No choice of a node gives one machine or zone a majority, and the controllers' leader chooses before it proposes.

## Problem

0.4.0 chose the spare with the fewest shared labels, however many that were. With one new machine, `shard add` put all three replicas there, and a rebalance
gave them 4,096 slots. After a zone's outage, 12 of 12 shards kept two replicas in one zone; after one dead machine, 4 of its 6. Empty labels counted as different.
`replica replace` put 3 of 6 replicas back on the machine that was being emptied. Repair, the command, topology files and the warning each had a rule of their own.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Limit for one domain | A minority, or the even share if there are fewer than three domains | Always a minority: a cluster on one host, or in two zones, could add no shard. |
| Which domains count | Those of all registered nodes | Those that run: a zone's outage would then permit the very repair that causes the bug. |
| A node without a zone beside others with one | It may be in any zone | A zone of its own: a forgotten label would pass as safe. |
| A shard that already breaks the rule | A replacement may keep its risk, and never raise it | Requiring a safe result would block the repair of its dead replica. |
| Who chooses | The leader, which names the spares in the command | The apply, as before: each later change of the planner would need a cluster version and a copy for replay. |
| Which shards a plan fills | Those no worse than the best owner of slots | Comparing with the median shard: two new unsafe shards outvote one safe shard. Comparing each donor and receiver: shards that cannot be filled lower the mean, and the others stop balancing. |
| When a bad placement is repaired | After a spare has been able to improve it for the repair delay | At once: it would take the spares that an operator has just started for `shard add`. |

Among equal spares, the planner avoids the machine that the replica leaves, and then takes the zone and the machine with most spares. Taking the machine with
the fewest replicas first can leave the last spares on one machine.

A topology file keeps its own packing, which fills all shards at once, and the rule checks its result. Controllers have fixed addresses, so they get only a warning.

## Result

In the scenarios above, 0 slots are unserved, 0 shards have two replicas in a zone, and 0 replicas return to the emptied machine.
