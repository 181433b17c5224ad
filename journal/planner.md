# The rebalancing planner

## Problem

A plan has four costs that pull against each other: the remaining imbalance, the bytes moved (732 MB a
slot), the ranges in the slot map (250 bytes each in every client's `CLUSTER SLOTS` reply) and the pairs
of shards involved (each is at least one cutover, and so one refresh by every client).

## Options

`go test -run xxx -bench Planners -benchtime 1x ./internal/controller/rebalance` runs all of them on synthetic
clusters of 12 TB whose slots vary by 20% in load and size. The results are deterministic.

- **repartition**: cut the slot space into one range of equal load per shard.
- **largest-first**: classic bin packing from scratch.
- **hottest-slot**: move the hottest single slots of overloaded shards to the lightest shard.
- **runs-N** (chosen, N = 1): move runs of consecutive slots, picking the run with the most useful load
  per cost. The cost is its bytes plus N average slots for each range that it adds.

Cells are imbalance / GB moved / ranges afterwards / pairs.

| | 300 adjacent hot slots, 24 shards | the same, 240 shards | 300 scattered hot slots, 240 shards | Zipf 0.6, 240 shards | 224 to 240 shards |
| --- | --- | --- | --- | --- | --- |
| repartition | 1.02 / 10,986 / 24 / 42 | 1.05 / 11,834 / 240 / 468 | 1.23 / 11,903 / 240 / 473 | 2.01 / 7,168 / 240 / 289 | 1.01 / 11,633 / 240 / 445 |
| largest-first | 1.00 / 11,497 / 15,721 / 552 | 1.01 / 11,955 / 16,325 / 14,197 | 1.01 / 11,950 / 16,312 / 14,152 | 2.01 / 11,953 / 16,328 / 14,180 | 1.01 / 11,947 / 16,311 / 14,073 |
| hottest-slot | 1.05 / 194 / 311 / 44 | 1.05 / 614 / 1,541 / 814 | 1.05 / 550 / 1,585 / 735 | 2.01 / 349 / 926 / 442 | 1.05 / 281 / 966 / 365 |
| runs-0 | 1.05 / 192 / 300 / 22 | 1.05 / 588 / 1,589 / 456 | 1.05 / 529 / 1,632 / 426 | 2.02 / 341 / 914 / 187 | 1.01 / 641 / 2,186 / 309 |
| runs-0.25 | 1.05 / 193 / 63 / 22 | 1.05 / 629 / 807 / 440 | 1.05 / 565 / 934 / 416 | 2.02 / 354 / 639 / 174 | 1.01 / 759 / 747 / 310 |
| **runs-1** | 1.05 / 195 / 49 / 22 | 1.05 / 665 / 691 / 421 | 1.05 / 599 / 846 / 407 | 2.02 / 376 / 548 / 166 | 1.01 / 828 / 584 / 309 |
| runs-4 | 1.05 / 196 / 46 / 22 | 1.05 / 670 / 681 / 416 | 1.05 / 607 / 825 / 393 | 2.02 / 428 / 500 / 165 | 1.01 / 847 / 545 / 299 |

Under Zipf one slot alone is twice a shard's mean, so 2.01 is the floor. In the last column hottest-slot
moves less only because it stops once no shard is above 1.05, with the new shards about a third full.

The two from-scratch planners move nearly the whole database. Against hottest-slot, runs-1 moves up to 9%
more bytes in the first four scenarios for 41% to 84% fewer ranges and about half the pairs. Planning takes
6 to 77 ms.

## What went wrong on the way

- I guessed a range cost of 4. It buys at most 9% fewer ranges than 1 and costs up to 14% more bytes.
- The first version moved a large slot only if it fitted the receiver. With scattered hot slots of a
  quarter shard each, the receivers ran out of room, and the donors kept four hot slots and shed all their
  cold ones: 863 GB. Letting a hot slot displace a receiver's cold slots whenever the total overload falls
  (`displaceSmallSlots`) gives 599 GB by itself, and 376 GB instead of 408 under Zipf.
- An upper limit alone is not enough for an operator's plan: going from 24 to 25 shards leaves every old
  shard at 1.04, inside the tolerance, and the new one empty. Those plans also enforce a lower limit. Event
  plans do not, because only the busiest shard hurts.

## Limits

The planner is greedy and gives no bound on the bytes moved. It balances one metric at a time, so a plan by
load can leave bytes uneven; only free disk space constrains that. It never defragments for its own sake.

## Idle slots

After some plans by load with 12 busy slots, two of four shards owned only their three busy ones. A shard slightly above the mean could shed none of those,
so it shed 4,000 idle slots for a gain of 0.1%. They were empty there, but cold data would have moved too. A run must now carry load, unless idle slots are
all that can be balanced. Only a unit test measures this.
