# Request identities

A client's resend finds its result in the slot, under its deadline, so results migrate and expire with one range deletion.

## The problem

After `SIGKILL` of a router, go-redis, ioredis and redis-py each applied 8 to 15 duplicates in five kills. The router's [own deduplication](request-deduplication.md) is keyed by its process.
`ONCE` is safe, but needs a token key under the right hash tag, raw commands, and an expiry entry and a deletion for each write.

## Cost

`BenchmarkRequestCost` reports the CPU time of three nodes and a router for a `SET` of 100 bytes from 50 connections. `BenchmarkDeduplicatedSet` has one replica and no network.
Each has three alternating runs, on a machine that other work overloaded:

| Benchmark | Plain, µs | With `REQUEST`, µs | Added |
| --- | --- | --- | --- |
| Cluster, no pipeline | 110, 112, 110 | 122, 125, 115 | 4 to 11% |
| Cluster, pipelines of 50 | 48.5, 44.8, 45.3 | 58.5, 54.8, 53.6 | 18 to 22% |
| One replica, routed | 7.6, 8.1, 6.8 | 11.4, 9.8, 10.7 | 22 to 58% |
| One replica, direct | 5.8, 6.8, 5.9 | 9.7, 9.1, 9.3 (`ONCE`: 17.8, 18.4, 16.2) | 33 to 67% |

Those runs end before the first sweep. One run of 128 s through the Go package, with pipelines of 50 at 65,000 to 117,000 writes a second and a timeout of 3 s, took 49.5 µs in its first half and 60 µs in its second,
against 43.4 µs for plain writes before it. In 16 s of the second half, all three replicas were slower and the total was 78 µs, probably for a compaction. The plain writes overwrite 10 MB, and so compact almost nothing.
A run of 20 million writes with a timeout of a minute did not end within 300 s, and its CPU time implies at least 59 µs.

The aim was 20%. Sustained saturating pipelines miss it, and so does the shard alone. The estimate of 6 to 22% came from rows in reused keys, which coalesce in the cache.
A client rarely returns to the same slot, so its result must be a new key, which every replica caches, sorts and writes once.

The first version looked every identity up, which was 2 of its 5 µs in the profile of one replica (12.2 and 13.2 µs routed, against 6.8 and 8.3).
Deadlines mostly grow, so the leader now skips the lookup of one that is later than all in its slot. That gains about 2 µs there, and nothing that the cluster's noise shows.
It does not help a pipeline on one slot, or clients whose timeouts are shorter than those of others.

A flag for first attempts would save every lookup, but the first attempt can arrive after the second.

### Profile of a sustained run

Two clusters ran side by side for 165 s on the same eight busy cores, each with 20,000 `SET`s a second in pipelines of 200, and a timeout of 3 s. A plain write took 58 µs and a request 73 µs, which is 27% more.
The windows of 15 s were 15 to 32% dearer, except for one with a compaction, at 75%. The profiles of the three nodes cover 70 s around that window, in which they took 18 µs more for each write:

| Added work | µs |
| --- | --- |
| applying the result to the cache of each replica | 4.5 |
| compaction | 3.6 |
| execution on the leader | 3.0 |
| checkpoints | 2.8 |
| sweeps | 1.1 |
| the rest | 3.5 |

The plain writes caused no checkpoint or compaction in that time. So most of the cost is that of one new key on each replica.
Meeting 20% needs results that stay out of the sorted store, such as one appended block for each batch. That is not built.

## Wrong guesses

- **Storing only successful writes, as `ONCE` does.** A resent pipeline of `DEL` and `RPUSH` on a missing key would run the `DEL` again, and replay the `RPUSH`. So the first outcome is final, whatever it is.
- **A count of watched keys in the request.** It misses a key that is watched again after a reconnect. The package knows on which socket each `WATCH` was written, and says only whether the watch is lost.
- **Leaving the resends to the library.** The resend can get `UNAVAILABLE`, which tells the application that nothing was executed. So each package counts attempts.
- **Resolving a go-redis transaction through its own pool.** Each failed `Watch` keeps its connection until it returns, so all of them can wait for each other.
- **A separate command after `MULTI`.** It adds an element to the reply of `EXEC`, which each package would have to hide. The first wrapped write covers the transaction instead.

The first version lost the deadline of a spilled transaction, so its resend would have skipped the lookup. The simulation has that as a mutant.

## Result

With each package, 100 kills of the router and 50 migrations gave no duplicate, no lost update and no failed write, in 73,000 rounds of increments, scripts, pipelines, transactions and watched transactions.
Without the packages the same test fails.

## Independent test

Programs for go-redis, ioredis and redis-py (threads, a fork and asyncio) used the installed packages in RESP2 and RESP3, with scripts, pipelines, transactions, watches, blocking moves and binary values.
Each write appended its own ID to a list, which was compared with the recorded replies. A proxy closed the connection at 6% of the writes, and delivered their first attempt up to 1 s later.
Meanwhile routers were killed, paused and stopped, leaders were killed, and the slots moved.

| Run | Operations | Delayed attempts | Other faults | Violations |
| --- | --- | --- | --- | --- |
| 60 s, before the fixes | 37,499 | 2,667 | 25 | 167 |
| 240 s, after three fixes | 143,712 | 10,131 | 89 | 0 |
| 330 s, after all | 169,780 | 11,913 | 131 | 0 |

The bugs were [a repeated script](bugs/clients/noscript-repeats-request.md), [a denied transaction](bugs/clients/ioredis-package-denies-interrupted-resend.md),
[the reply of an old router](bugs/clients/old-router-denies-resent-request.md) and [a late sweep](bugs/transactions/distant-deadline-postpones-sweep.md).

These showed no bug: ten kills of a router with TLS and users under redis-py and ioredis, a held cluster version, resends after `FLUSHALL` and a restore, deadlines from a year behind to far ahead, and invalid arguments.
Of 720 replies through the Python package, only those of `XGROUP HELP` differed from the plain library's; `REQUEST` refuses it.

While the clocks are disputed, `REQUEST` refuses only what its command would. Inside a script that refusal is an error of the script, so it is stored.

A blocking pop that times out stores nothing, so a later attempt can still take an element. A resent pop that waits behind another client gets its stored reply only at its timeout, or when that client has left.

### The reproduction of 0.6.0

The script that kills a router under `INCR` uses plain redis-py, which sends no identity, so it still fails (8,020 calls applied 8,045 times).
Its first copy with the package was weaker: it ignores errors and compares only for an excess, so refused writes would pass. A copy that requires equal counts passes, with its control.
