# Automatic rebalancing

## Problem

When 300 slots turn hot, the busiest shard must be back at 1.2 times the mean within 60 s, without plans that
chase noise or undo each other. The mode is off by default: it moves data, and whether a cluster may do that
unattended is the operator's decision. Turn it on wherever load shifts faster than an operator reacts.

All runs use `slotkv bench --hot-event 300` with the player workload.

## How load is averaged

| Average | Run | First plan saw | After it | At most 1.2 for good |
| --- | --- | --- | --- | --- |
| exponential, time constant 4 s | 24 shards, 20,000 ops/s, shared cores | 3.24 | 1.15 to 1.21, and a second plan | 27.0 s |
| sliding window of 5 s | the same | 3.96 | 1.07 to 1.12 | 10.8 s |
| sliding window of 5 s | 24 shards, 40,000 ops/s, 32 cores, two runs | 3.97, 3.99 | 1.06 | 10.2 s, 8.1 s |

I began with the exponential average because it needs one number per slot. After the 6 s delay it still held a
fifth of the old load, so the plan was too small, and the residue sat just at the target. A window shorter than
the delay has no residue. It costs six readings per active slot.

Either average must start anew for a slot that has just arrived. Otherwise its new shard looks light, and the
next plan sends it more.

## Transient load

The bench's loading phase is uneven and repeatedly started a plan of its own. The worst case was at 240 shards,
where I had lowered `--min-ops` to 100: a plan of 153 migrations ran for an imbalance of 9.6 that predated the
event. My reading is that noise kept the imbalance above 1.15, so the 6 s had already elapsed when a short burst
came. A tripling of the excess load within a second now restarts the delay. That rule has a unit test; I did not
repeat the run with it.

## 240 shards on one machine

720 nodes, 30,000 ops/s, 30% of it on 300 slots of 6 shards, 2 connections per shard: the imbalance went from
10.8 to at most 1.2 in 32.4 s, with 282 migrations of 314 slots and no wrong answer. The run does not count as a
pass: 1,072 operations timed out unexecuted on the hot shards while the machine was saturated. An operation costs
about 0.4 ms of CPU over three replicas when a shard's rate is too low to batch, so this load needs more machines.

## Not measured

The latency backoff, the daily window and the growing cooldown are covered only by unit tests on a simulated clock.

## A hot event at 24 shards

From one virtual machine with 32 AMD EPYC cores, which also ran the load generator.

24 shards serve 200,000 players at 40,000 operations per second. Then 300 slots on 3 shards take
half of the traffic. In two runs the imbalance rose to 3.99, was at most 1.2 after 8.1 and 10.2 s, and ended at
1.06. One plan moved about 250 slots (42 and 50 MB) in 21 migrations, with no failed operation and no wrong
answer. Of that time 6 s is the delay before planning; with full-size slots the copying would dominate.

```sh
slotkv cluster up --shards 24 --dir /tmp/slotkv --base-port 7000 --memory 128MiB --detach
slotkv rebalance auto on --seed 127.0.0.1:7000
slotkv bench --seed 127.0.0.1:7000 --rate 40000 --players 200000 --connections 8 --duration 8s \
  --hot-event 300 --hot-shards 3 --hot-duration 25s
```
