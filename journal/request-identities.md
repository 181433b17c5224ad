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
