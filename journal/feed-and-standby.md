# The change feed and the standby

## Problem

Nothing fed audit or analytics, and a lost region lost everything since the last backup. The archive is 5 s behind, and a standby may lose 1 s.
[The change log](../docs/design/change-log.md) and [the standby](../docs/design/standby.md) have the result. The options were compared by reasoning; only the chosen ones were built.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Source | The leader's log, and the archive for what that lacks | The archive alone is 5 s behind. The logs alone end at each migration and truncation. |
| Cursor | One timestamp for all slots, so a silent shard stops the feed | A position for each slot is up to 16,384 numbers, and gives no order across slots. `SLOTS` lets consumers fail apart. |
| Events | A put in the slot, which spills, rollbacks and prepared parts carry for nothing | A new kind of operation would save each replica an overwrite, but every reader of effects would have to know it. A put and a delete of the record did not work, because a commit drops overwritten writes. |
| Who merges | The node that gets `CHANGES` | A router would need the archive's credentials or a new stream, and the command line a second implementation. |
| Position of a consumer | The consumer stores it. | A cursor file of `slotkv changes` would pass the lines that a killed consumer leaves in its pipe. |
| One cut on the standby | Stage in the slot, then advance one record | Applying at once needs an undo log for the promotion. Progress for each slot is 16,384 writes in every round, and progress for each shard does not migrate. |
| Staged changes | One record for each slot | A key for each change triples the writes, and needs an iterator for each slot in each round. |
| Who follows | A stateless command, of which several may run | The standby's leaders would need the primary's credentials and an agreement on the cut. They would scale beyond one process. |
| A gap | The follower stops. | Loading again by itself would delete the last good copy just after the primary has lost data. |

## Figures

All are from one shared machine under other load, with the nodes' data in memory.

**Delays,** in one run: two shards with 1,000 full-size players at 6,000 ops/s archived to MinIO. Three standby shards had their follower behind a proxy with a round trip of 70 ms.

| | Median | 99th percentile | Highest |
| --- | --- | --- | --- |
| From a write's reply to its line | 0.13 s | 0.20 s | 0.21 s |
| The same, with four migrations and four killed leaders | 0.12 s | 0.41 s | 0.46 s |
| Age of the standby's cut, sampled | 0.14 s | 0.19 s | 0.19 s |
| The same, with those faults | 0.15 s | 0.58 s | 0.58 s |

The consumer was killed ten times, and missed none of 4,551 numbered writes. A Python client read 99,793 older transactions in 1.2 s. After all processes of the primary were killed,
the promotion took 0.12 s. The standby had a prefix of the numbered writes, without those of the last 0.06 s.

**Rates,** in one run of 10 s each, with two shards on each side and no proxy. At 30,000 operations of `purchase` a second, the cut was 0.1-0.2 s old. At 100,000 of `set` it rose to 1.5 s.
At 149,000 the follower needed 5 s more, so it copies about 90,000 a second, with up to 660 MB of memory.

**Cost.** Events add 0.3 µs to `SET` and 0.6 µs to `HINCRBY`, without an allocation (`BenchmarkEvents`). This is the CPU time of one saturated shard for each command, in three alternating runs of 5 s:

| Workload | Leader, off | Leader, archiving | All replicas, off | All replicas, archiving |
| --- | --- | --- | --- | --- |
| `set` | 8.0, 8.6, 8.3 µs | 8.9, 10.2, 9.1 µs | 10.9, 11.3, 10.9 µs | 14.5, 17.2, 14.2 µs |
| `purchase` | 23.0, 24.6, 22.2 µs | 38.4, 26.3, 26.2 µs | 28.5, 32.8, 27.5 µs | 47.0, 35.1, 36.8 µs |

The leader limits a shard, and its medians rise by 9% and 14%. So purchases miss the aim of 10%.

**Large values.** One shard copied 420 MiB in values of 7 MiB, at a load average of 170 on 32 cores. Three buffers grew by appending, which copied each value about five times. These are three alternating runs:

| | Appending | Allocated once |
| --- | --- | --- |
| MiB/s | 33, 34, 58 | 39, 43, 64 |
| CPU seconds of the standby's leader | 8.4, 9.0, 8.2 | 7.1, 7.2, 7.4 |
| CPU seconds of the follower | 2.9, 3.2, 2.8 | 2.1, 1.9, 2.2 |

At a load average of 20, two runs of the new code copied 89 and 90 MiB/s. No caller has over 5% of the leader's time in copies any more. Each byte passes its log twice, once staged and once applied, and the follower has one batch in flight. A larger gain needs another design.

**The final check,** on real processes at a load average of 150 to 200.

| Run | Result |
| --- | --- |
| 5,050 full-size players (1.6 GB) on two shards, with 90 migrations and 27 leader kills | 5,000 tags and then the whole cluster returned to a recorded moment, by `DUMP` and expiry time of 592,755 keys. The other tags kept their later state. |
| Time of the 5,000 tags at that load, against a target of 60 s | 72 s, and 99 s in a second run. Reading the archive is half of that, and takes one processor for each shard. The whole cluster took 75 s. |
| The same times on an idle machine of 32 cores with the data in memory, with a migration every 3 s and a leader kill every 13 s | 33, 48 and 47 s, of which reading took 13, 28 and 28 s. Another player's longest write took 73 ms. The whole cluster took 22, 23 and 20 s. These runs compared no keys. |
| 1,000 players at 6,000 ops/s with four migrations and four leader kills, archived to MinIO | A consumer that was killed 11 times missed none of 4,806 numbered writes. |
| The standby of that run, behind a round trip of 70 ms | Its cut was 0.14 s old, and at most 0.68 s. The promotion took 0.21 s, and left a prefix without the last 0.16 s. |

## What failed

- A leader first moved its clock to a reader's cursor, so that a slow clock would not delay the feed. Any reader could then have put the commit timestamps 5 s ahead.
- Asking each shard for all of its slots from their lowest timestamp would never end once one reply covers only some of them. The tail now reads the lowest group, and cuts its page at the next.
- A mutant that ignores range deletes on the standby failed no schedule in five minutes. Those schedules have no flush, and the other ranges hold members that no key names. A cluster test covers the flush.

## Open

- The event record is stored although nothing reads it, and its last value stays in the slot and in backups.
- One follower and one merging node bound the rates.
