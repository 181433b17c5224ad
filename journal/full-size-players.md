# Full-size players in the benchmark

## Problem

Every earlier figure used players of about 1 KB plus idle bulk data, so the traffic never left the cache and a cutover
never met a cold destination. A one-off load of 300 KB players showed writes of 0.7 to 1.1 s after the cutover, which
`slotkv bench` could not show: it had no such players, and it pooled the time after a cutover with the migration.

## Decisions

**Checking 7.6 million items.** The options for an item that purchases change:

| Option | Why not, or the cost |
| --- | --- |
| The existing counter state for each item | 16 B and a lock each, and reuse would have to read all 2.9 GB first |
| The script derives the item from the purchase number | The key is then unknown to the client and cannot be declared, which Kvrocks's strict mode refuses |
| Purchases touch only a few small hot items | Hides the cold read-modify-write that the workload exists to measure |
| **Constant bytes from the seed, plus a purchase count in the item** | 4 B for each item (its highest observed count), no pointers for the collector to scan |

The counts of a player's items add up to the count that the wallet shows. Counts only rise, so a login needs no
transaction: its sum must lie between the player's bounds. One gap remains. After reuse, a single read of an item that
this run has not yet seen has no lower bound; the next login or the read-back finds the loss through the sum.

**Reuse.** The state describes itself, so a run adopts the wallet and the versions of profile and session, and loads
only leaderboards and stock again: 4.1 s instead of 183 s. No state file exists that an interruption could leave behind
the cluster. A manifest key is invalidated before a load and written after it. Resuming a load player by player was
rejected, because it would also silently repair a player that the server had lost.

**Compressibility.** Incompressible values would make any target for disk use unreachable, and zeros would flatter it.
9/16 of each 256 B is random and the rest is constant text. Deflate at its best level gives 1.81:1 (hash), 1.74:1
(strings) and 1.62:1 (collections), names of fields included.

**The client's own queue.** The open loop divided its connections among four classes. When all players move, two are
empty, and 64 connections left 16 for 3,100 writes/s of 8 ms, which need 25. Empty classes now get none, and the workload
has 256 connections. A 2 KB read buffer would take 150 system calls for a login; a node's connections now share 4 MB.

**`--rate` during the load.** An open loop would overload a server that loads more slowly than the rate, so the load
stays a closed loop with a minimum spacing. Only an explicit `--rate` applies, so the standard run loads at full speed.

## Starting point

Server 94888bb. Seven virtual machines of 4 AMD EPYC cores: one for each node of two shards, and the client. The
round trip is about 2 ms, and the network tunnel takes about a third of a core on the leader; speeds vary between such
machines by up to a factor of two. `--memory 512MiB`, in a cgroup of 1,280 MiB for RSS (345 to 410 MB) and page cache
(1,400 MiB during the load of the mixed shapes). Plaintext clients, TLS between nodes. 9,764 players in four slots,
2,924 MB, uniform access. Each row is one migration, so the figures are single samples. Latencies are in ms, as
longest write / p50 / p99 / p99.9, and omit failed operations.

| Server, shape, ops/s | Migration | Before | During | 15 s after |
| --- | --- | --- | --- | --- |
| slotkv, mixed, 6,250 | 37.2 s, 79 MB/s | 6,586 / 5,308 / 9,110 / 12,059 | 10,879 / 6,226 / 13,238 / 18,612 | 11,207 / 8,520 / 11,534 / 18,219 |
| the move back | 37.7 s, 78 MB/s | | 2,114 / 52 / 10,879 / 16,384 | 3,293 / 2,343 / 7,340 / 10,551 |
| slotkv, mixed, 3,000 | 36.9 s, 80 MB/s | 151 / 13 / 61 / 230 | 1,475 / 16 / 549 / 1,172 | 2,408 / 53 / 1,991 / 2,458 |
| then a cancel | after 13.5 s | | 2,032 / 67 / 2,523 / 9,568 | 196 / 18 / 88 / 2,916 |
| then a killed source leader | 34.4 s, 85 MB/s | | 189 / 12 / 66 / 234 | 50 / 5.6 / 13 / 51 |
| slotkv, hash, 6,250 | 35.6 s, 83 MB/s | 655 / 12 / 125 / 287 | 238 / 11 / 46 / 110 | 1,786 / 34 / 1,458 / 1,761 |
| Redis 8.8 in memory, not durable, mixed, 6,250 | 61.5 s, 48 MB/s | 15 / 1.6 / 7.9 / 13 | 404 / 1.9 / 26 / 285 | 34 / 2.9 / 14 / 24 |

- **The run with a migration, a cancel and a killed leader had no wrong answer,** and read all 9,838 records back in
  74 s. The leader was killed about 11 s into the third migration and restarted 5 s later; the migration succeeded.
  247 operations failed, 136 of them with an unknown outcome.
- **slotkv does not hold 6,250 ops/s of the mixed shapes.** It completed 4,440 ops/s before any migration, and 50,661
  operations of that run timed out. I had expected it to hold, as the hash shape does (loaded in 188 s; its window before
  the migration began 5 s after the load). At 3,000
  ops/s the leader already uses 1.7 cores and reads 13 MB/s from disk. The cause was not isolated.
- **Reads starve after a cutover.** At 3,000 ops/s, some connections to the new owner got no reply for 10 s, before any
  fault was injected. The hold itself was 26 to 132 ms.
- The load took 183 s (16 MB/s), and the shard stored 2.4 GB. Redis, on the same machines, loaded in 61 s.
- The generator used 116 to 227 us of CPU for each operation, under one core. Its own delay was 5 to 7 ms at p99.9 and at
  most 13 ms, but 63 ms once in the overloaded run. Against Redis it was 2.2 ms at p99.9 and at most
  9.4 ms. That delay is part of every latency above.

```sh
slotkv bench --seed HOST:PORT --workload full-size --reuse --cutovers 2 --skip-read-back
slotkv bench --seed HOST:PORT --workload full-size --reuse --rate 3000 --load-rate 0 --warmup 10s \
  --cutovers 2 --cancel-every 1 --tolerate-faults --random-seed 4
```

## With tag locks, a cancel and a killed leader

312de9b, mixed shapes, 6,250 ops/s, one run: a migration (29 s), a cancelled one, and a migration (26 s) whose source's leader
was killed after 10 s and restarted 5 s later. **There was no wrong answer,** and all 9,838 records were read back in 52 s.

The leader was still overloaded at this rate, with or without a migration: it completed 5,650 ops/s, writes took up to 3.8 s,
reads still waited for more than 10 s, and 70,663 operations failed (621 with an unknown outcome). It had 1.75 cores of samples, 39% of them in
Pebble's `Get`, while the device answered in 0.1 ms. A quarter of its machine stayed idle, because a goroutine keeps its processor
during a short read: with `GOMAXPROCS=8` one run held 6,250 ops/s, at a p99 of 67 ms.

The same run at 8426b75, with point reads, the bulk transfer and warming, held 6,250 ops/s. The migrations took 10.5 and 15.4 s
(224 MB/s on average), the second with its source's leader killed after about 3 s. No answer was wrong, the read-back and `verify`
passed, and the only failures were the 187 writes in flight at the killed leader. The longest write that succeeded took 45 ms before,
111 ms during and 38 ms after the migrations.

## Peers

With 120 players on one machine, Valkey 9.1 and Redis 8.8 pass two runs of two cutovers, the second with reuse.
Kvrocks 2.14 passes one cutover, but gives wrong answers after the slots move **back** (48 and 93 in two runs): sets have
surplus members, and ranks exceed the size of a leaderboard. With `migrate-type redis-command` two cutovers pass, at
14 MB/s instead of 39. The likely cause, not confirmed in its source, is that the first owner keeps the members of its
deleted keys, and a raw copy brings the same key versions back.
