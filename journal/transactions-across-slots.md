# Transactions across slots

## Problem

A trade changes two players, who are in different slots. It must be atomic while either slot moves, and whole in every backup, restore and feed.
[The design page](../docs/design/transactions.md) has the protocol. `spec/transaction.pml` came first: it has 117,745 states, and each of its 15 variants violates a property.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How does a cut hold a trade whole? | A prepared part holds back its shard's closed timestamp, on the next owner too. Or each step commits above its causes, and a reader of the cut looks up the decision. | The second. With the first, one shard that is down stops the archive of every shard that has traded with it. |
| When may a decider delete an abort? | Once the router's lease has ended. Or at any time, if it keeps a horizon. | The horizon. It is one timestamp for each slot, and routers need no lease. |
| When does an older transaction abort a younger holder? | After 20 ms, or at once. | At once. With the delay, 60 transactions in opposite orders took 58 ms each in the simulation. Without it, and with the highest slot as the decider, they take 11 ms. |
| Do reads lock? | Shared locks, or a second round that validates. | Validation first, and locks after a failure. A read then delays no write, and cannot starve. |
| How does a request keep its connection's order? | It waits for all earlier replies. Or it has an entry in the queue of each slot. | The entries. Libraries that share one connection would otherwise stall all their commands for each `MGET`. |

## Figures

These are from two shards and one router on a shared machine with other load.

A write took 1.43 ms at the median and a trade 3.12 ms; on a busier machine, 2.32 and 4.67 ms. `GET` took 0.66 ms, `MGET` of two slots 1.47 ms, and of 200 keys 9.5 ms.

Five alternating runs measured the shard's checks for locks, in µs of all replicas' CPU time for each operation. `GET` took 13.5 to 14.1 without them and 13.4 to 14.6 with them. `SET` took 24.1 to 25.0, and 23.2 to 25.4.

| 2,000 buyers at once, in one run | Committed | Slowest reply |
| --- | --- | --- |
| All keys in one slot, for comparison | 2,000 | 0.09 s |
| One item | 1 | 0.15 s |
| One item, with the seller in a third slot and a token | 1 | 0.18 s |
| Stock for all | 2,000 | 0.22 s |
| The same, with the token in the listing's slot | 2,000 | 0.25 s |
| Stock for all, with the seller in a third slot | 382; the others get `UNAVAILABLE` | 1.87 s |

## Busy tags

A participant holds its tag for about 2.3 commits. In a closed loop of N connections, of whose operations a share f locks one tag, a queue forms once 2.3 N f exceeds 1.
With 1,024 connections, Zipf 1.0 and 2% trades, that product is 4.5 for the best choice of deciders. So no order of the waiters, and no shorter hold, could [prevent timeouts](bugs/transactions/trades-on-busy-tags-time-out.md).

| Option | Result |
| --- | --- |
| Locks on keys | Not built. The trades of two players write the same keys. |
| A prepare that runs on the effects of an undecided one | Not built. It would cover tokens too, but needs cascading aborts, and changes the stored records and every reader of a cut. |
| **The router runs the waiters as one transaction** | No step or record changes. It needs no attribution of errors: a group that fails has no effect, and its members form groups of a quarter of its size. |

Three alternating runs of `bench --zipf 1` had two shards, two routers and 1,024 connections, on a machine with a load average of 80 to 200.

| | `UNAVAILABLE` in 5 s | Longest write with its retries, s |
| --- | --- | --- |
| No groups | 312, 400, 332 | 6.2, 7.0, 6.1 |
| Groups, and three permits for each tag and router | 0, 0, 47 | 1.6, 1.4, 3.0 |
| No groups, in a second series | 302, 255, 243 | 6.9, 5.9, 6.1 |
| **Groups, and one permit** | 0, 0, 0 | 1.0, 0.8, 1.6 |

A harsher load ran on virtual time: syncs of 15 ms, four routers, and 200 clients that trade along a chain of busy tags. One permit failed 0 to 17% of its trades, two 23 to 32%, and three 27 to 32%.
With one permit and two seeds each, none of these variants removed the failures: no checks by waiters, no early `Contended`, a permit for the decider too, and groups that span neighbouring tags (33 to 43% failed).
One queue for all busy tags of a router failed 0 to 5%. It was rejected because one unavailable shard would then delay all such trades.

**With R routers, a transaction on a busy tag still waits for up to 2 R holds**, so many routers or slow commits bring the timeouts back. A token needs the replies of all other parts in its own decider, and a watch ends in a conflict that concerns one member, so those transactions run alone.

## What failed

- A token that was a part of its own made the listing a participant: 124 of 2,000 purchases committed. It now runs with the commands of its slot.
- All waiting transactions queued on the node. With two busy tags most of the work was then spent on attempts that timed out, and 3 to 198 committed. They now queue in the router.
- No profile of the simulation found a follower that ignores prepared parts within 60 schedules. A directed test covers it.
