# Import from Redis and Valkey, and export

A cluster on Valkey had no way in without stopping its writes, and no way back. `RESTORE` was the only path, with 32 MB
a value. The import had to survive its own restart and failovers on both sides without repeating an `INCR`.

## The RDB library

`github.com/hdt3213/rdb` is the maintained one in Go. Its decoder returns each value whole (`readZSet` builds a slice of all
entries), and its encoder takes such a slice, so memory grows with the largest value. We extended `internal/redis/rdb`
instead: the same `input` now refills from a reader, so files and `RESTORE` share one decoder. LZF has an 8 KB window, so a
compressed string streams too. The layout of Redis 8.8's streams, which we only skip, was checked against a file of that server.

## Exactly once

| Option | Why not |
| --- | --- |
| One checkpoint for each source shard | Its writes go to several Raft groups, so no checkpoint is atomic with them. |
| One for each destination shard | It would not move with a slot. |
| `ONCE` around each command | A token for each write, and a time limit on resuming. |
| `MULTI` with a guard script | A guard can only fail the whole batch, and batch boundaries differ after a restart. No large `ZUNIONSTORE`. |
| **A marker key in each slot, and `IMPORTSLOT APPLY`** | Chosen. It is an ordinary key, so migration and failover carry it. |

Each batch also names the position before it. Without that, a pipelined batch could overtake one that was redirected, and the
marker would then skip the first for good.

The first design kept only a lower bound as the checkpoint. It is wrong after a failover of the source: slots may have applied
offset 200 of the old primary, the checkpoint says 100, and the new primary forked at 150. `PSYNC 101` succeeds, and its different
writes 150 to 200 are skipped silently. With a spool on disk, the importer applies only synced bytes and continues from the
spool's end, so the source itself refuses. The spool also keeps a long snapshot load from overflowing the source's output
buffer, lets the checksum be verified before the first write, and makes the load resumable.

## Expiry

A replica never expires keys by its clock, and slotkv always does. `SET k v PX 50` followed by `PERSIST k`, applied a second late,
loses the key. Options: an import mode in the keyspace and the sweeper (every read would need it, and it must move with slots), or
storing each time 2^60 ms late and subtracting at the end. We chose the second, which needs nothing from the server. It
costs one pass over the keys in the final step. The offset is not 2^52, because 2^53-1 is a plausible "forever" from JavaScript.

## Smaller decisions

- `FlushSlot` cannot be followed by a write in its transaction, because the key count would be stale. So `BEGIN` flushes, replies 0, and is repeated.
- A `ONCE` token is dumped as a string with a 64-bit length and a prefix. A prefix alone would turn a user's string into a token.
- Export loads one part of a backup at a time into a temporary store, so it shares `DUMP`'s code and knows nothing of the stored layout.
- Redis 7 and Valkey do not replicate or save cached scripts, and no command lists them. The import warns.

## Measurements

One machine of 32 cores at a load average of 50 to 90 from other work, data on tmpfs, one run unless stated. The times are upper bounds.

Three source shards with every type and a sorted set of 4 million 250-byte members (a file of 1.0 GB), under writes, into 4 shards.
The importer was killed at 1 million members, and the set's leader at 2 million.

| Source | Until caught up | Importer's peak RSS | `--finish` | Export | Result |
| --- | --- | --- | --- | --- | --- |
| Valkey 9.1 | 64 s | 102 MB | 30 s | 48 s | Equal. `DEBUG DIGEST-VALUE` of the set in the loaded export equals the source's. |
| Redis 8.8 | 130 s | 115 MB | 30 s | 46 s | `--finish` found no difference, and `redis-check-rdb` accepts the export. The run was cut off before the digest. |

A standalone file of 1.5 million 200-byte strings (326 MB) into 4 shards, with its check, alternating:

| Variant | Seconds | Importer's CPU seconds | RSS |
| --- | --- | --- | --- |
| Rounds of 4 MB (kept) | 13.3, 20.1, 14.1 | 17.9, 24.6, 26.0 | 96 MB |
| Rounds of up to 24 MB, for about 5 keys a batch instead of 1.4 | 12.0, 19.0, 16.0 | 19.2, 23.5, 23.5 | 311 MB |
| The same, with a reused encoding buffer | 13.2, 17.0, 14.9 | 20.4, 21.9, 22.6 | 247 MB |

The guess that small batches were the limit was not confirmed, so neither change was kept. 16 to 25 MB/s is below the 79 MB/s
at which the benchmark loads players on dedicated machines. Not yet done: a profile on a quiet machine. A cluster's file is in slot
order, so one source shard feeds few destination shards at a time.

## Weak points

- The comparison runs while writes are paused, and reads everything. Comparing during the import, and afterwards only the keys written since, would bound the pause.
- Resharding of the source stops the import instead of being followed.
