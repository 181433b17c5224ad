# Sizing and running 240 shards on separate machines

The results are in [docs/performance.md](../docs/performance.md). This file has the rehearsals, the commands, and what
went wrong. Every row is one run.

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
