# Sizing and running 240 shards on separate machines

The results are in [figures-by-commit.md](figures-by-commit.md#scale), and come from [the repeat](#the-repeat-at-5871fc3). This file has the
rehearsals, the commands, and what went wrong, beginning with the first run at ebd12e4. Every row is one run.

## Rehearsals

Each shard got 6,250 ops/s, its share of 1.5 million, from about 85 unpipelined connections.

| Shards | Server machines | Ops/s | p50 ms | p99.9 ms | Server CPU µs an operation |
| --- | --- | --- | --- | --- | --- |
| 12 | 12 of 4 cores, 3 nodes each | 75,000 | 5.1 to 7.9 by client | 18 to 30 | 180 to 210 |
| 60 | 30 of 8 cores, 6 nodes each | 375,000 | 8.4 | 38 | 175 |
| 240 | 131, most of 8 cores, 6 nodes each | 1,500,000 | 8.4 | 60 | 175 |

The cost of an operation does not grow with the cluster. It is about four times that of a saturated shard on loopback,
because a batch holds few operations at this rate. We expected the machines' packet rate to force pipelining; it did
not, but the closed loop peaked at 1,595,000 ops/s, so the open loop had little slack.

At 60 shards, 300 slots on four shards turned hot and a machine with a controller lost power for 15 s. The imbalance went
from 2.22 to at most 1.2 in 20 s with 44 migrations; the slowest write took 1.04 s; 558 writes had an unknown outcome,
and no answer was wrong.

## Commands

The cluster came from a topology file with 48 spares. Each of 100 load machines ran:

```sh
slotkv bench $CLUSTER --clients 100 --client-index $I --players 40000000 --value-size 128 --connections 60 \
  --rate 1500000 --start-at $T --duration 240s --tolerate-faults \
  --hot-event 300 --hot-shards 6 --hot-share 0.04 --hot-duration 70s --json
```

| Time | Event |
| --- | --- |
| 30 s | `slotkv shard add` 16 times, then `slotkv rebalance --by slots` |
| 88 to 160 s | `slotkv migrate` of 20 slots back and forth; two power losses, each with its witness deleted; two partitions |
| 178 s | F1, first attempt |
| 232 s | `slotkv rebalance auto on` |
| 255, 270, 285 s | on each load machine, `slotkv bench --storm-clients 200 --storm-rounds 1 --storm-without-cutovers` |

F1 was `slotkv bench --workload hot-slot --value-size 64 --rate 80000 --pipeline 16` with
`slotkv import-limit --keys-per-second 50000`. The large set was `slotkv bench --big-key-members 30000000`.

## What went wrong

- **The first F1 attempt was spoiled.** Its keys were still loading when the migration began, so `refuse` saw 51,000
  writes/s, and `throttle` (60 s) ended only after the writer had stopped. The second run repeated it properly.
- **The large set missed the first run.** We planned five minutes for its load. It began at 98,000 members/s, fell to
  39,000 and took 693 s, so F3 needed the second run.
- **The large set's own traffic collapsed during its move.** Its 1,000 ops/s already queued for 150 ms before the move, on a
  shard that also served its players, and for up to 9 s during it. The cause was not profiled.
- **The partitions cost up to 8.8 s.** In the 12-shard rehearsal the logs showed a new leader within a second, and yet
  the slowest request took 7.1 s. Our reading is that a request already sent to the isolated machine waits for TCP's
  retransmission backoff, because the client has a 10 s timeout. It was not traced.
- **The planner's time estimate is optimistic:** 1.3 s for a plan that took 7 s, and 4.6 s for one that took about 18 s.
- **A storm of 20,000 refreshes raised the data p99 tenfold for a second.** Each load machine received 31 MB of replies
  through the tunnel that also carried its data requests, so this does not separate the servers' share.

The run exposed no wrong answer and no fault in the servers. It was not repeated after the three later fixes
(an ineffective throttle, WATCH and field expiry, table splitting under a low import limit).

## Faults on 12 machines

At commit 579272c, `slotkv chaos record` and 20,000 ops/s of players ran for 3 minutes on 12 shards, through 7 power
losses of one machine, 6 of all machines at once, 11 partitions and 4 disks limited to 30 operations a second. Each power
loss dropped unsynced writes and deleted the witnesses. 892 migrations completed and 218 were cancelled, with no
violation and no operator. An earlier run with 13 faults and 1,770 migrations had no wrong answer either.

The commands of [docs/operations.md](../docs/operations.md) ran as written on three of these machines. They have no
running systemd, so a script stood in for `systemctl` and ran each unit's `ExecStart` as its user; the units
themselves were checked only with `systemd-analyze verify`.

## The repeat at 5871fc3

The snapshot transfer, its pacing, file deletion and the commit path had changed since ebd12e4, so the run was repeated,
this time with all events in one load. The load command gained `--pipeline 4`, `--duration 210s` and `--hot-duration 175s`.
The large set began to load as soon as the cluster had formed, on two shards whose machines held no other node.

| Time | Event |
| --- | --- |
| 25 s | `slotkv shard add` 16 times, then `slotkv rebalance --by slots` |
| 55 to 125 s | two loops of `slotkv migrate`, 20 slots each; power losses at 66 and 82 s, witnesses deleted; partitions at 96 and 110 s |
| 142, 148 s | F1 with `refuse`, then with `throttle` |
| 203, 211 s | `slotkv rebalance auto on`; the hot event |
| 291 to 351 s | four storms |
| 293 to 388 s | the large set moves |

| | ebd12e4 | 5871fc3 |
| --- | --- | --- |
| Closed loop, unpipelined, ops/s | 1,595,000 | 1,611,000 |
| Open loop: p50, p99, p99.9 | 8.4, 30, 60 ms, unpipelined | 7.9, 31, 53 ms, in bursts of four |
| Server CPU an operation | 175 µs | 150 µs; 147 in the closed loop |
| Rebalance of 1,024 slots; hold p50, maximum | 7 s; 12, 79 ms | 8 s; 5.7, 26 ms |
| Slowest operation: power loss, partition | 3.2, 8.8 s | 1.2, 9.9 s |
| Hot event: time to 1.2 | 26 s | 39 s |
| Large set: load; move | 693 s; 104 s | 377 s; 96 s |
| Its own operations during the move | up to 9 s | up to 158 ms |

The runs had different machines, and the set had its own in the second, so the differences are not those of the code alone.

### What went wrong

- **A quarter of the load machines were too slow.** In the closed loop they reached 8,500 to 22,000 ops/s, and 28 of 100 stayed
  below their share of 15,000. An unpipelined open loop would probably have measured their queues, so we chose bursts of four
  and did not try it.
- **A shard stalled for 1.6 s without a fault.** We first blamed the 15 leadership transfers that followed the new shards, since
  15 load machines saw the stall. But the one transfer that we have a log of came 12 s earlier, and the 15 machines were
  exactly the owners of the 15 ranges of one new shard. That shard's term rose by one, and its new leader's machine had 25 to 36%
  steal time. No node logged a warning. We had not collected that shard's other log lines, and the power loss erased the
  controller leader's, so we cannot tell a transfer from an election. Collect every log next time.
- **Two machines stayed down for 84 and 65 s instead of 8.** The topology file had not been synced, so the power loss emptied
  it and `slotkv cluster up` refused it. After it was rewritten, all eight replicas rejoined. The accident showed that a
  migration into a shard with a replica down takes 5 s for 23 MB.
- **F1 delayed the hot event's plan.** The automatic mode was turned on while F1's client was still finishing, saw its
  load (imbalance 16), and moved 20 runs of slots away from it. The hot event's plan started 8 s after the event. Its
  last migrations all left one shard, whose leader's machine had about 20% steal time.
- **The hot event's onset had a 2.7 s operation,** as it had 2.3 s before. Each load machine then opens 60 connections to each of
  six further shards, which seemed the likely cause, but [does not reproduce it](hot-event-plans.md#the-onset-of-an-event). Nor was the 0.4 to 0.9 s that nearly all load machines saw 21 s later.
- **The large set's cutover missed the load by 2 s,** because the set took 377 s to load, and we had planned 340.
- **The large set is cold after its cutover:** ZRANK p50 was 754 ms for the next 3 s, and then 5 ms. Its 1,000 ops/s are
  below the rate at which a destination warms a slot.

## One shard pair on separate machines

```sh
LOAD="--workload mixed --keys 200000 --rate 15000 --connections 128"
slotkv bench $CLUSTER $LOAD --moving-slots 0-1999 --duration 2s --bulk 10MB --cutovers 100
slotkv bench $CLUSTER $LOAD --moving-slots 0-1999 --warmup 3s --duration 5s --bulk 1GB --cutovers 1 --cutover-interval 1500ms
slotkv bench $CLUSTER --workload set --pipeline 16 --slots 0-8191 --keys 200000 --connections 256 --duration 4s
# With --memory 256MiB, and `echo 1 > /proc/sys/vm/drop_caches` every second:
slotkv bench $CLUSTER $LOAD --moving-slots 0-3 --bulk 2928MB --warmup 3s --duration 8s --cutovers 3 --cutover-interval 3s
slotkv bench $CLUSTER --workload mixed --keys 2860000 --value-size 1024 --slots 0-3 --moving-slots 0-3 --rate 2000 --cutovers 1
```

A restart or rebuild was timed from the start of the process until `/readyz` answered. In the order of the runs:

| Commit | Longest write, ms | Hold p50, p99, ms | 1 GB, MB/s | p99.9 before, during, ms | SET, at pipeline 16, GET, k/s |
| --- | --- | --- | --- | --- | --- |
| 96724e7 | 57 | 16.5, 30 | 41 | 29, 25 | 17, 200, 24 |
| 77fc1be | 38 | 13.0, 19 | 53 | 26, 54 | 18, 192, 28 |
| 7abe56b | 33 | 8.5, 15 | 47 | 19, 18 | 24, 219, 29 |
| 77fc1be | 41 | 12.2, 20 | 62 | 19, 17 | 24, 201, 33 |
| 7abe56b | 31 | 6.8, 15 | 48 | 21, 17 | 21, 197, 29 |
| 77fc1be | 44 | 13.9, 22 | 65 | 21, 21 | 22, 184, 26 |
| 7abe56b | 32 | 6.6, 13 | 40 | 17, 42 | 24, 203, 31 |

**We first took the 41 MB/s for the pacer's floor of 48 MiB/s,** since such machines had carried 200 MB/s before. But the
same migration without clients, and so without pacing, ran at 51 MB/s with 70% of the CPU idle. Plain TCP between them, in MB/s:

| Path | One connection | Three |
| --- | --- | --- |
| direct | 65 | 97 |
| through a relay | 56 | 87 |
| through a relay, with a new connection for each 8 MB | 48 | 63 |

So the network sets the scale, and a connection for each table costs 14 to 28% of it. 77fc1be reaches the 63 MB/s, and
7abe56b stays near the figure for one table in flight. Goroutine samples of the sender at 96724e7 showed one or two in flight, mostly
waiting for the chain's reply. We did not find out why it does not keep three in flight, and did not try reusing connections.
