# Concurrent ranges in verify and backup

Verify and backup each read a shard with one iterator. The targets are 600 and 500 MB/s, and **both are still missed**.

Commit 118eb91e has the workers described here. The next commit removes them, because they gained little and these checks are missing: the tail latency on a quiet machine,
verify beside a replica of 0.4.0, a slow link to a bucket, and the race detector on the archive's tests.

## The attempt

- A checksum request reads one range of about 4 MiB for each worker. Checksums are sums over records, so requests and totals are unchanged.
- A backup gives each worker whole slots, because a part holds whole slots. One slot still has one iterator.
- Workers use at most half of the processors, and `--memory` limits their number.
- Parts complete out of slot order. A replay merges in key order, so it sorts the parts of its base. Without that, the simulation's archive profile fails.

## Measurements

One shard held 4,000 full-size players (1,275 MB of records) in four slots. Its three nodes had `GOMAXPROCS=8` and `--memory 512MiB`, so four workers each.
They shared 16 cores of a machine with a load average near 180. The binaries alternated twice, and backups went to tmpfs.

| | One iterator | Four workers |
| --- | --- | --- |
| Verify, MB/s (six runs) | 265-296 | 297-349 |
| Backup, MB/s | 157, 170 | 226, 227 |
| Peak resident size of the largest node after a backup to disk, MiB | 129, 138 | 216, 240 |
| p99 at 3,000 ops/s without either, ms | 10, 15 | 62, 8 |
| p99 during verify, ms | 18 (one run) | 123, 14 |
| p99 during a backup, ms | 12 (one run) | 15, 9 |

The 123 ms followed the control run of 62 ms, so the tail latency needs a quiet machine. Verify is not paced by the clients' latency.

In a profile of verify, four workers used only 1.35 cores. The cause is unknown: a page waits for its slowest range, and the machine was overloaded.
Reading blocks is 62% of the CPU time; `calloc` for the block cache is 21%, and insertion into it 13%. Reading without the cache, as `Part.WriteDelta` does, is the next attempt.

## Restore by ingesting tables (not built)

1. After the fence and the deletion, the leader's load job encodes each part's chunks, which are in key order, as tables.
2. It stages the tables on all replicas through the transport of migrations, paced by the same flow.
3. One log entry ingests them, if the slot still has the fence of this restore and the expected sequence number. That entry needs a cluster feature.
4. The records bypass the change log, so the archive needs a new base of those slots before it covers them.
