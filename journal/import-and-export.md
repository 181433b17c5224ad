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

## The load rate

On a quieter machine, 883 MB of full-size players took 18 s into one shard and 19 s into four, so the importer was the limit, and not the batches.
One goroutine decoded the file twice, for 38 CPU seconds.

| Option | Verdict |
| --- | --- |
| One reader, and workers that encode | The reader stays the limit, and a file in slot order still feeds one shard at a time. |
| A reader for each destination shard that skips the others' keys | Every reader parses the whole file. |
| Sections of whole keys, found by the check, each with its own markers | Chosen. A section is read as a small file: the header, its bytes and an empty checksum. |

Section markers must be gone before the comparison, so a live import deletes them before it records the snapshot as loaded, and replaces keys
if it repeats a slot. An import of files cannot replace keys, so it sets one key that says "loaded" before it deletes markers. Previously, a kill
during that deletion made the next run fail with `BUSYKEY`.

Each step by itself, one run unless there are two figures. The load average varied from 14 to 47, so CPU seconds are the better measure.

| Change | Data | Before | After |
| --- | --- | --- | --- |
| Sections | players, 4 shards | 47 MB/s | 101 MB/s |
| Reused buffers, block copies in LZF, and the checksum on another core | the same | 28 CPU s in the importer, of which the check 4.4 | 19, and 2.7 |
| Rounds of 1 MB instead of 2 | the same | 594 MB resident | 290 MB |
| The marker parsed without `Sscanf` | 1.5 million strings, standalone | 45 and 50 CPU s in the leader | 42 and 41 |
| All tags of a batch locked with one restart | the same | 42 and 41 | 36 and 35 |

The checksum's own tables were not measured by themselves; package `crc64` had 13% of the importer's profile and 8% of a leader's.
The result, alternating with a build from before these changes, on tmpfs, in MB/s:

| Files | Shards | Load average | Start | Now |
| --- | --- | --- | --- | --- |
| players, one file | 1 | 50-85 | 32, 50, 46 | 106, 60, 47 |
| players, one file | 4 | 59-80 | 34, 36, 44 | 161, 108, 91 |
| players, three files | 4 | 29-47 | 87, 86, 126 | 152, 175, 163 |
| players, one file, on the disk | 1; 4 | 40-43 | | 89; 101 |

The aim is 52 MB/s for each shard. One shard reaches it in two of three runs. Four reach 38 to 44 MB/s each: the 883 MB cost 44 CPU seconds in the nodes
and 18 in the importer, so 208 MB/s needs 15 free cores, which this machine did not have. Separate machines were not measured. A sorted
set of 1 GB loads at 27 MB/s, because one connection runs its `ZADD`s in order, and 40% of their time looks up the new members. In a
standalone file of small keys, a batch has about one key, so each key also writes a marker: 31 MB/s for one shard.

## Scripts of a live source

Redis 7 and Valkey neither replicate nor save cached scripts, and no command lists them.

| Option | Verdict |
| --- | --- |
| `DEBUG SCRIPT LIST` | Only Redis has it, it is disabled by default, and it writes to the server's log. |
| A flag with script files | It adds nothing to `SCRIPT LOAD`, and does not tell the operator which scripts matter. |
| Continuous `MONITOR` | It slows the source for the whole import. |
| Samples of `MONITOR` with a growing pause, then `SCRIPT SHOW` | Chosen. The count in `INFO` says when to stop, and how many were missed. |

On Redis, a script that clients call only by digest cannot be obtained at all. Its digest is reported.

## Recheck on running clusters

| Case | Result |
| --- | --- |
| `MIGRATE` from a Valkey cluster node with `KEYS`, `COPY` and `REPLACE`; `valkey-cli --cluster import` | Works. A follower answers `MOVED`, a payload above 32 MB is refused, and the source keeps the key in both cases. |
| A loop of `SCAN`, `DUMP` and `RESTORE`; `valkey-cli --bigkeys` and `--memkeys` | Works with `ONCE` tokens. A token that Valkey has dumped again returns as a string, which the docs now say. |
| A source primary is killed and its replica is elected, Valkey and Redis | The import continues. |
| Resharding key by key, and by atomic migration, Valkey and Redis | The import stops with its reason, and `--restart` completes it. |
| 150 truncated or bit-flipped files | All refused, with no key written. |
| Three shards with every type and 4 million members into four, with the importer and a leader killed | Equal, and so is the export loaded into the source's product. Valkey: 83 s, `--finish` 15 s, export 35 s. Redis: 90, 14 and 39 s. |

The test of a source failover once took a needless new snapshot. We could not reproduce it, and removed two causes: the importer
could send `PSYNC` to the demoted primary, and in the test that primary's `PING` could reach only the importer.

A key that differed at `--finish` could be fixed only by new snapshots during the pause. `--repair` copies such keys. It is not the default, because it deletes
what clients have written to the destination too early, and because a default would hide the importer's own defects. Reading four pages of a large value at
once halved the comparison, from 30 s in the earlier runs.

## Weak points

- The comparison runs while writes are paused, and reads everything. Comparing during the import, and afterwards only the keys written since, would bound the pause.
- Resharding of the source stops the import instead of being followed.
