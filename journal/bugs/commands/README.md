# Bugs of commands and data types

Common causes:

- A limit counted elements instead of bytes.
- A write of several entries exposed its intermediate state to a scan, a sweep or a released buffer.
- Valkey's reply depends on its internal encoding.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [Long scripts on one hash tag throttled the expiring writes of the whole shard](busy-tag-throttles-expiring-writes.md)
- [Any panic of a command ended its node, and the resent command ended the next](command-panic-ends-node.md)
- [One corrupt key stopped its whole shard](corrupt-key-stops-its-shard.md)
- [A migration looped if each write took the destination over a second](divergence-of-large-writes.md)
- [A read after a mass expiry of hash fields blocked its hash tag (partly fixed)](expired-fields-block-tag.md)
- [A failed command that had seen many expired keys corrupted the key count of its slot](failed-command-corrupts-key-count.md)
- [`GEOPOS` of a score from 2^63 on differed from Valkey's](geopos-of-huge-score.md)
- [After the leader's clock had been ahead, `HSETEX` acknowledged fields that could not be read](hash-fields-lost-after-clock-step.md)
- [`INFO keyspace` counted the keys that `FLUSHALL` had deleted](info-counts-flushed-keys.md)
- [The first part of a hash's rewrite requested no sweep, without a known effect on a node](interrupted-rewrite-is-not-swept.md)
- [`KEYS` listed a part of a transaction above 4 MiB](keys-lists-part-of-large-transaction.md)
- [The TTL of a large `SET` ran before its value was visible](large-set-expires-early.md)
- [Large writes stopped the expiry of all keys of their slot](large-writes-stop-expiry.md)
- [`LINSERT` of a large element replaced the later elements of a packed list with other bytes](linsert-reads-released-buffer.md)
- [`LINSERT` and `LREM` met the limit of 64 MB outside `MULTI`](list-edit-meets-write-limit.md)
- [An isolated zone or a paused machine expired keys early](minority-of-clocks-expires-keys.md)
- [A missing part of a large transaction was applied as an empty one](missing-spilled-part-is-skipped.md)
- [A negative `LIMIT` offset gave an empty range of a large sorted set (partly fixed)](negative-limit-offset.md)
- [A large sorted set stored a score of -0 as 0 (partly fixed)](negative-zero-score.md)
- [A leader that was paused with its clock shortened its first TTLs](paused-leader-shortens-ttls.md)
- [`ZREMRANGEBYRANK` met the limit of 64 MB](range-removal-meets-write-limit.md)
- [A restart during a dispute adopted the wrong clock](restart-in-dispute-adopts-wrong-clock.md)
- [Some scores had other digits than in Valkey](score-digits-differ.md)
- [One `ZADD` of 6 MB blocked its hash tag for over nine minutes](size-check-is-quadratic.md)
- [`SORT` with `LIMIT` held a whole sorted set in memory](sort-holds-sorted-set.md)
- [Expired keys of a very large transaction could stay unswept after a failover](spilled-keys-unswept-after-failover.md)
- [Keys that expired in the same millisecond took quadratic time to delete](sweep-of-one-millisecond-is-quadratic.md)
- [`TIME` was not the clock of expiry](time-differs-from-expiry-clock.md)
- [`TIME` through a router can fail while one shard hangs (open)](time-fails-with-hung-shard.md)
- [`WAIT` aborted a transaction](wait-aborts-a-transaction.md)
- [One wrong clock expired keys early, for good](wrong-leader-clock-expires-keys.md)
