# Concurrent ranges in verify and backup, and a restore by tables

Verify and backup each read a shard with one iterator. Their targets of 600 and 500 MB/s are met at the median, and each missed in one of three runs. **That of a restore, 300 MB/s, is missed.**

## The first attempt

Commit 118eb91e, which its successor removed, gave verify one range of 4 MiB for each worker and request, and a backup whole slots. At a load average of 180, verify went from 265-296 to 297-349 MB/s,
and a backup from 157-170 to 226. Four workers used 1.35 cores. Parts completed out of order, and a third of the CPU time went to Pebble's block cache.

## What is kept

- A scan merges the stored tables as a migration's delta does, without the block cache. It reuses its block buffers and reads windows of up to 256 KiB. Deltas gain that too.
- Ranges end where tables start. That needs no I/O, and divides a single slot.
- Each range of a backup writes its own packs, so only index entries wait for their turn, and parts complete in order. The format is unchanged.
  An incremental backup copies a few chunks again where a range now ends elsewhere; that cost was not measured.
- A checksum request starts ranges for 500 ms, so few workers wait for the slowest.

| 2.9 GB of players, 65% of the tables evicted | Verify, MB/s | CPU seconds a replica | Backup, MB/s | CPU seconds |
| --- | --- | --- | --- | --- |
| Loaded machine, 2 cores a node: before | 174 | 11-12 | 136 | 20 |
| The new scan alone, with one worker | 294, 315 | 7 | 144, 147 | 17 |
| Quiet machine, 4 cores a node: 0.4.0 | 242 | 10-11 | 171 | 23 |
| With three and four workers | 744, 645, 572 | 5-7 | 412, 671, 611 | 13-17 |

The largest costs left are Snappy, S2, copies and SHA-256. Not measured: the clients' tail latency and the resident size meanwhile, a slow bucket, and verify beside a replica of 0.4.0.

## Restore by ingesting tables

A restore of one slot (810 MB, on a tmpfs) spends 29% of its CPU time in checkpoints, 14% in apply, 14% in the leader's load job, 12% in the check and 8% in compactions.

The first version sent each run of eight batches that holds only keys, members and the expiry index as one staged table. An entry ingested it if the slot expected that batch of that restore,
and neither a migration nor the archive reads the slot's log. Any failure falls back to the log, with the same sequence numbers. The entry first starts a checkpoint of the restore's range deletes.

| One run each, load average near 200 | Seconds | CPU seconds of the three replicas |
| --- | --- | --- |
| Through the log | 16.4 | 32.5 |
| Tables | 9.3 | 11.6 |

**It restored wrong data.** In 12 of the first 36 schedules of the simulation's profile "backup", a cold key was missing afterwards. fbbb81c1 has that version, and b4d2face removed it.

**The cause** was its own, and not in code that migrations or rebuilds use. They clear a slot with `ClearSlots`, which drops its cached records. A restore uses range deletes, which leave those records in the index,
hidden by a tombstone. An ingestion invalidated only records that had been read from the disk. So a key that had been written, and was still cached, read as deleted although the table had it.
The ingestion now invalidates the records that are older than the range deletes whose checkpoint it waits for.

Reading the code showed two more faults, which no schedule had reached. Apply compared the slot's sequence number, which a salvaged store can have ahead of a range that still lacks the table; it also waited there for the previous table.
The leader now compares it under the slot's lock. The sweeper also read `IsExact` without synchronization.

2,539 schedules of the profile "backup", 1,701 of "archive" and "archive outage", 275 of "standby" and 1,141 general ones then ran. One failed, from [an older bug of migrations](bugs/migration/shutdown-deletes-staged-tables.md).
Without the invalidation, 5 of 11 fail.

| 1,462 MB of players in four slots; one shard on 16 cores and a shared disk, load average above 100; alternating | Seconds | MB/s | CPU seconds of the three replicas |
| --- | --- | --- | --- |
| Through the log | 36.9, 33.1, 22.2 | 40, 44, 66 | 74, 70, 72 |
| Tables, with four jobs instead of three | 9.4, 9.0, 10.3, 12.0 | 155, 163, 142, 121 | 22, 24, 24, 23 |

The check before the load takes two fifths of that time, on one follower, and half of it compresses the records only to estimate their size. Snappy is 23% of all CPU time, and SHA-256 12%.
The `DUMP` of all 269,680 keys of two slots is identical after both kinds of restore. Sampling that estimate and using both followers are the next steps; neither was tried. A cluster with an archive still restores through the log. The latency of other slots during a restore by tables was not measured.
