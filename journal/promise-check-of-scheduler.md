# Promise check of the scheduler

The scheduler, overload refusals, follower reads, the cluster version, store repair, proofs of clean shutdowns, quiet groups, the pacer and the
storage's read path were all new. This check, made independently of that work, recorded what clients saw under faults on b20efe1, efbf488 and 4d743ce.
**It found no lost write and no wrong answer.** It found that latency misses its targets when an overloaded slot migrates.

Setting: six separate machines of 4 cores with one node each, two shards, `--memory 512MiB`, 1.5 GB with the page cache, and a client machine of 8 cores.
The data was 9,764 full-size players of mixed shapes (2.9 GB) in four slots. Every figure is from one run, and the machines' speed varies.

## Promises and their checks

| Promise | Check |
| --- | --- |
| An acknowledged write survives crashes, power losses, migrations and cancels | `bench` checks every answer and reads all records back |
| Reads are linearizable, on followers too | Porcupine in `chaos`; the counter probe |
| Transactions and scripts are atomic | purchases in `bench`; conservation of coins and items in `chaos` |
| `MOVED` and `UNAVAILABLE` mean that nothing was applied | the outcome check of `chaos`; the counter probe |
| A cutover holds a request for at most 450 ms | the hold that the server reports; the client's longest write |
| A migration completes or rolls back; a slot has one owner | `verify`; the migration check of `chaos` |
| An overloaded shard refuses the excess | `bench --overload-rate` |
| One replica may return with an empty or old disk | `chaos`; a disk replacement under load |

`chaos` sends no `READONLY`, and `bench` revisits a uniformly chosen player only about every 1.5 s, so neither would notice a briefly stale follower.
A temporary **counter probe** covered that: eight writers ran `INCR` on keys in the moving slots, while readers on all six nodes ran `GET` after `READONLY`. A reply had to be at least
the highest value that anyone had seen before the request, and at most the number of increments that were not refused. The probe was not tested against a mutant.

## Full-size runs

All read back 9,838 of 9,838 records with no wrong answer, and `verify` then passed. The mean load is 6,250 ops/s. Kills hit leaders, at times two of one shard in a row; a pause lasts 3 s.

| Commit | Traffic | Migrations, cancels | Faults | Operations | Longest hold |
| --- | --- | --- | --- | --- | --- |
| b20efe1 | follower reads | 6, 2 | 7 kills; power loss of all machines | 1.0 million | 19 ms |
| b20efe1 | overload for 75 s | 1, 0 | power loss of the overloaded leader | 12,225 a second | 54 ms |
| b20efe1 | follower reads, Zipf 1 | none | a disk replaced; a machine lost | 0.7 million | |
| efbf488 | overload for 70 s | 2, 0 | power loss of the overloaded leader | 13,781 a second | 55 ms |
| efbf488 | follower reads, Zipf 1 | 8, 3 | over 40 kills and pauses; power loss of all machines | 1.8 million | 13 ms |
| 4d743ce | overload for 45 s | 1, 0 | none | 10,284 a second | 42 ms |
| 4d743ce | follower reads | 6, 2 | 9 kills, 8 pauses; power loss of all machines | 1.2 million | 10 ms |
| 4d743ce | Zipf 1 | none | 55 pauses | 0.9 million | |

The counter probe ran beside five of these and beside a backup: 1.3 million reads and 580,000 increments were answered, all correctly. No node's peak resident memory exceeded 451 MiB in the overload runs where it was read.

## Histories

| Commit | Run | Migrations | Faults | Successful operations | Violations |
| --- | --- | --- | --- | --- | --- |
| b20efe1 | `chaos`, 4 minutes, seed 1121465374 | 804 | 126 of all 12 kinds | 167,605 | 0 |
| efbf488 to 4d743ce | `chaos record` on the separate machines | 439 | a few kills, and a rolling upgrade | 94,327 | 0 |
| 4d743ce | `chaos`, seed 4223861797 | 41 | 9 | 7,101 | **27, see below** |
| 4d743ce | the same seed, 2 minutes, with the default ephemeral ports | 526 | 67 of all 12 kinds | 106,551 | 0 |

In the failed run, the injector could not restart five nodes: `listen tcp 127.0.0.1:28000: bind: address already in use`. That machine's ephemeral ports are 16384 to 32767, while `chaos`
assumes Linux's default range, and a `bench` with hundreds of connections ran beside it. The violations were that error and the final reads that the stopped shards could not answer; no object was reported as not linearizable.
The repetition ran in a network namespace with the default range.

24 shards pinned to four cores started fresh 4 times and restarted cleanly 8 times, on b20efe1 and again on 4d743ce. The controllers never rebuilt their state, and `status` never warned.

## Operations

Each procedure of the manual ran once on b20efe1, under traffic.

| Procedure | Result |
| --- | --- |
| A slow request | `SLOWLOG` attributed 229 of 234 ms to `queue`, and `events` had the migration and the election of that time |
| A hot event | the automatic mode took the imbalance from 1.53 to 1.05, and was under 1.2 after 12.7 s; the longest write took 99 ms |
| A dead machine | `replica replace` and `replica forget` worked; that shard held only 57 MB |
| One player's restore | the tag's changed, deleted and added keys were reverted in 1 s, and another tag kept its new value |
| Backup to MinIO | 3.1 GB in 16 s; an incremental backup stored 19 MB; `backup check` passed |
| A disk replacement | 2.7 GB were rebuilt in 36 s with no failed operation, and `ok-to-stop` made the next machine wait |
| Certificate expiry | `status` and the log warned 12 days ahead, and the warning ended after a renewal and SIGHUP |
| `ok-to-stop --reserve` (4d743ce) | six simultaneous scripts restarted one machine of each shard at a time |

## Open findings

1. **An overloaded slot migrates at the pacer's floor.** With 60,000 ops/s offered to it on 8,000 connections, 1.2 GB took 41.5 s, against about 240 MB/s at the mean load (4d743ce, no fault).
   The other slots had a p99 of 238 ms, against a target of 100. The longest write took 946 ms on the hot slot and 676 ms on the others. Refusals had a p99 of 434 ms and
   a maximum of 2.4 s. Recovery took 2 s. There was no election and no failed operation.
2. **A node can take long to start, and logs nothing meanwhile.** It took 4, 10 and 22 s after a crash during a migration, and usually under 2 s. A stack dump of the first case was in
   `raftlog.Open`; the other two were not examined.
3. **One operation got an `ERR` reply** among the kills and pauses on efbf488. `bench` prints only its first ten failures, so the text is lost, and it counted the outcome as unknown.
   A script's time limit during a pause is a guess; 55 more pauses with a client that printed every error did not reproduce it.
4. **Writes of nearly 10 s** followed both power losses of an overloaded leader, on slots that were not overloaded. That is `bench`'s timeout, so they probably waited behind dead connections. This was not confirmed.
5. `bench --cutovers` retries a refused migration every 14 ms, and each attempt is an `operator` event: 76 in one second, of the 5,000 that are kept.
6. `ok-to-stop` says that a replica "does not answer" while `status` says that it is catching up.

Not covered: partitions between separate machines, damaged disks, upgrades from a release, stock clients, the large shard, the 2 GB sorted set, the routing storm and the throttle.
