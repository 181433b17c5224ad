# Backups that the shards write

## Problem

Every byte of a backup and of a restore passed through the command, which took 15 CPU-s for 1.6 GB. At that cost 12 TB need
31 core-hours and the link of one machine. The leaders did the reading. Each backup was complete, and a restore replaced the whole cluster.

## Method

One shard of three replicas with `--memory 512MiB` on tmpfs, on a shared machine with a load average of 20 to 40. 4,882 full-size
players in two slots: 1.6 GB of records, 1.0 GB stored. Times are noisy; the byte counts are not.

## What is stored

The plan was to reuse the migration's tables: last-level files as they are, and a delta above each. An incremental backup would skip the
files that the base has. The alternative cuts the records into chunks at boundaries that depend on the keys, and skips the chunks that the base has.
Only the chunks were built. For the tables, the bytes of the follower's new files since the previous backup are a lower bound, because they omit
the dirty records and the older deltas.

| Traffic since the previous backup, at 6,250 ops/s | New table files | Chunks of 16 KiB | Chunks of 8 KiB (kept) |
| --- | --- | --- | --- |
| None | 0 | 4 MB | 10 MB |
| 1 s, Zipf 1.0 | 0 | 48 MB | 27 MB |
| 10 s, Zipf 1.0 | 21 MB | 201 MB | 97 MB |
| 10 s, uniform, which writes each player six times | 35 MB | 354 MB | 162 MB |
| 60 s, Zipf 1.0 | 619 and 497 MB | 461 MB | 251 MB |

Tables copy less while no compaction reaches the last level, and that lasted about a minute of traffic here. A compaction then
rewrites cold and hot players alike, and I expect a shard at the user's load to compact its whole last level between two nights (not measured). The files also differ
between replicas, so a failover or another follower would copy everything. Chunks depend on neither: after the migration of half the slots, the test's second
backup is little more than its index. They also let one tag be read without its slot. The price is a scan and a hash of all data for each backup, 12 CPU-s on the follower,
where the migration sends stored blocks for about 4.5 (its 8 CPU-s for 2.9 GB). So a backup shares the migration's pacing, but not its tables.

The first chunks had a mean of 16 KiB and no minimum. A change falls into a long chunk more often than into a short one, so it cost 32 KiB on
average. A minimum of 4 KiB and a mean of 8 lowers that to about 10, for an index of 1% instead of 0.4%. Each backup writes its whole index.

Clients choose the values, so chunks are named by SHA-256. With XXH3, a crafted value could keep its old contents in the backup.

| Unchanged chunks | Verdict |
| --- | --- |
| Hard links, or a copy inside the S3 server | Each backup would stand alone, but a bucket would store all 12 TB every night. |
| One repository with garbage collection | It needs locks and a prune command, and `--dir` would change its meaning. |
| References to sibling backups (chosen) | The report lists them. A pack that is less than a quarter live is copied again, so a chain leaves old backups behind. |

## Who moves the bytes

A node runs a job, and the command polls it. A directory that is local to the command had to keep working, and a node must not
fill a local directory that happens to have the same path. So the command writes a random ID, and a node that cannot read it
sends its file operations to the command through the polls. That is one code path for both cases, and it replaced the paging methods and the restore's batch messages.

| Full backup, three alternating runs, chunks of 16 KiB | Time | CPU of the command | of the leader | of a follower |
| --- | --- | --- | --- | --- |
| Pages through the command | 18.5, 19.0, 19.6 s | 15 s | 14.5 s | 0 |
| Written by the follower | 10.2, 9.8, 10.4 s | 0.1 s | 0.2 s | 13 s |

Most of the gain in time is the final reread, which is gone: in a directory it read the page cache, and a bucket checks each upload's MD5.
With chunks of 8 KiB a backup took 9.9 to 10.7 s, and an incremental one 7.7 to 10.8 s. In two runs, restoring one player took 0.2 and 0.5 s,
one slot of 790 MB 9 and 12 s, and everything 18 and 27 s, each with its check. The read-back of all players had no wrong answer.
Once each, MinIO on the same machine took 13 s to write and 19 s to restore, and the relay 10 and 28 s. Under 6,250 uniform ops/s a backup took 12.2 to 12.6 s.
In three alternating runs the clients' p99.9 was 30, 21 and 22 ms with it, and 29, 22 and 33 ms without, so this machine's noise hides its cost.

A restore still writes through the Raft log. Ingesting tables, as a migration does, was not built.

## Under faults

Three shards ran 96,154 transactions for 100 s, with 142 migrations, 17 kills and 6 pauses, while 32 backups were taken in chains of five.
None failed. 14 random ones were restored: each had whole transactions, all that were acknowledged before its start, and none from after its end.
In a second run, six backups were each restored whole, by slots and by tag during 114 migrations, 12 kills and a pause, with the same result.

## One tag

Fencing the slot would stop 2,440 other players. One transaction replaces the tag instead, with new versions for its large values, because the slot may
have reused the old ones. A token for each tag makes a repeated request a no-op; without it, a retry after an unknown outcome would delete later purchases.
The slot's restore record could not be that token, because an interrupted release relies on it.

Staged transactions arrived while this was built. A backup can catch one between its parts, and the first version would have restored half of it.
The reader now applies the remaining parts.

## Damage in the base

The first version read only the last byte of each reused pack. One changed byte in a pack therefore made every later backup of the chain
unrestorable, although each reported success and the cluster still had the data. The writer now reads a pack's chunks when it first reuses one,
four packs at a time, and copies them again if any fails its hash. Checking all packs when a part's index is loaded would be less code, but a
part is at least one slot, 730 MB at 12 TB, which would be read in one burst without pacing or progress. Comparing the store's own
checksums was not built, because a shared directory has none.

The cost is reading about a full backup's bytes; the written bytes are unchanged. `--trust-base` keeps the first behavior. The time was not measured at scale.

## Reused names and retention

Pack names were counters, so a new `monday` had the same files as the deleted one, often with the same lengths. `--trust-base`
took them for the old ones, and the new backup could not be restored. Hashing one chunk of each pack was rejected: with mostly
unchanged data, that chunk is likely to match at the same offset. Names now contain the backup's ID, which needs no new format
version. Packs with the old names are always read.

`backup prune` could have kept every backup that a kept one needs, recursively. Each backup needs its predecessor, so nothing would
ever be deleted. It instead removes the manifest of an old backup, and deletes its files once no other names it. Deleting single
packs would free space sooner, but must read every kept index, and was not built.

## The S3 client

minio-go with static credentials adds 3.9 MB to the binary (50.3 to 54.2 MB). Four seconds after their start, empty nodes had 46 to 52 MB resident instead of 42 to 47. About 1.3 MB
of that is anonymous, and the rest is pages of the binary. Its signer alone with `net/http` would be smaller, but would need its own retries, region
lookup and error parsing, and was not built.

## Not done

- Nothing ran on separate machines, on more than three shards, or against another S3 server than MinIO.
- The slots of `--slots` are unavailable while they load.
