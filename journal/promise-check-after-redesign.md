# The promises after the redesign

## Problem

Since 94888bb the system got tag locks, a point reader, a bulk transfer, a Raft core, overlapping commits and a new throttle.
Both fault checkers used one hash tag in a slot and data that fits in memory, so they reached little of that. This check was
written without a part in that code. It has two halves: runs of real processes, and a review of the tests that changed.

## What is promised, and what checks it

| Promise | Check |
| --- | --- |
| An acknowledged write survives crashes, failovers, migrations and cancels; a rejected one never applies. | Every append is compared with the final list of its player. Loaded data is compared by digest. |
| Each key is linearizable, and only its owner serves it. | Real-time order of every count, Porcupine for large values, and each reply's shard against the migrations. |
| A script or transaction applies whole or not at all. | Five keys of a player must agree, a purchase applies to all of its players or none, and sums of coins are constant. |
| A cutover holds a request for at most 450 ms, and errors are the documented ones. | Every reply is classified. Durations come only from `slotkv bench`. |
| A migration ends complete or rolled back, with no key missing or duplicated. | One terminal state each, then exact `SCAN` and `DBSIZE` for each shard, and `slotkv verify`. |
| A slot that outruns its destination is throttled or refused. | A closed-loop run against an import limit. |

The new workload is `TestManyTagsInFewSlots`. A player's hash and sorted set move between the tags of its slot by `RENAME` or `COPY`,
and a key holds their location, so scripts discover their locks while they run. It also has `WATCH` across tags, pipelines over
many tags, expiring copies that are renamed across tags, and (from seed 90112 on) values of several log entries. Besides the faults of
the older test, one replica of a shard is often down for seconds. The timing is random and a useful run takes minutes, so it runs only with `-players`.
With a planted bug that locks only the first tag of a transaction, it reported 92 failed audits in 8 s.

## Runs

One loaded machine of 32 cores. Every cluster except those of `slotkv chaos` had `--memory 128MiB`. Operations include
redirected and failed attempts, and a purchase for three players counts three times. Migrations include cancelled ones.

| Commit | Workload | Seed | Operations | Migrations | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 0150871 | `TestPromisesHoldUnderFaults` | 90101 | 381,191 | 556 | 36 | 0 |
| 0150871 | `slotkv chaos` | 90102 | 159,867 | 553 | 49 | 0 |
| 0150871 | tags, 32 players in a slot | 90103 | 33,608 | 7 | 5 | 0 |
| 0150871 | tags, 1,200 players (520 MB), on disk | 90104 | 331,497 | 50 | 73 | 0 |
| 0150871 | tags, 32 players | 90106 | 271,798 | 156 | 79 | 0 |
| 0150871 | full-size, 118 MB, uniform, on disk | 90108 | 68,408 | 17 | 11 | 0 |
| 3166283 | tags, 400 players, on disk | 90109 | 330,191 | 91 | 111 | 0 |
| 3166283 | tags, 32 players | 90112 | 77,897 | 40 | 29 | 0 |
| b5b0a2b | full-size, 721 MB, Zipf 1, on disk | 90110 | 158,851 | 17 | 23 | 0 |
| b5b0a2b | purchases on two slots, import limit of 12,000 keys/s | 90113 | 3,460,323 | 7 | 12 | 0 |
| 5ce155e | `TestPromisesHoldUnderFaults` | 90114 | 282,355 | 221 | 32 | 0 |
| b4e83a3 | tags, 1,200 players, on disk | 90115 | 251,100 | 33 | 97 | 0 |
| b4e83a3 | tags, 32 players | 90116 | 127,392 | 48 | 69 | 0 |
| b4e83a3 | `TestPromisesHoldUnderFaults` | 90117 | 262,410 | 353 | 37 | **1** |
| b4e83a3 | `slotkv chaos` | 90118 | 110,579 | 425 | 33 | 0 |
| 2e8a09c | `TestPromisesHoldUnderFaults` | 90117 | 304,142 | 370 | 37 | 0 |
| 2e8a09c | tags, 96 players | 90120 | 75,806 | 41 | 33 | 0 |

The three `slotkv bench` runs had kills, pauses, erased disks and one `slotkv replica replace` each, and ended with a read-back and `slotkv verify`.

**The violation.** A node that was handling SIGTERM answered a purchase with `ERR max number of clients reached`. A connection accepted
just before the listener closed shared its refusal with the limit on connections, as it did in 94888bb. Nothing applied, but the error was false, and
it could fail a request during a rolling restart. 2e8a09c closes such a connection without a reply.
`TestConnectionAcceptedDuringShutdownIsClosedWithoutAnError` fails without the fix; the repeated seed alone proves nothing, because the race is rare.

**Durations.** The longest hold that a server reported in the bench runs was 15 ms. The longest write was 57 ms (90108), 184 ms (90113) and
3,637 ms (90110). The last run had two stalls of 3 s. By the order of the faults, one followed a kill in a shard whose third replica was being rebuilt, and
the other a pause of a leader; I did not trace them further.

**Correct but slow.**

- Against the import limit, three migrations took 85, 219 and 148 s. Each new source leader admitted 1.6 s of unthrottled writes before it
  throttled again, and the lag then drained at about 1 MB/s. Faults stopped in the third minute, and the limit was lifted near the end of the third move.
- One migration of 520 MB could stage no table while a destination replica was being replaced and another was killed. It continued through the
  log for 23 s, until a failover restarted it. The same move otherwise took 2.5 to 13 s.

## Data of 94888bb

94888bb wrote about 2,200 keys of five types, with TTLs and renames across tags, took a backup, and started a migration under an import
limit. All processes were killed and started with the new binary. Every key and the key count were compared with a model during the migration, after it,
after a move back, and after a restore of the backup into one shard. All comparisons and `slotkv verify` passed.

| Commit | Seed | State of the migration at the upgrade |
| --- | --- | --- |
| 0150871 | 90105 | snapshot, 30 of 129 MB |
| 0150871 | 90107 | already complete; I had aimed at the change stream and missed |
| b4e83a3 | 90119 | snapshot, 87 of 129 MB, throttled |

## Tests that changed since 94888bb

I compared every changed or deleted test file with identifiers and strings masked, listed the test functions that disappeared, and listed changed numbers
separately. A change of only a name or a string is therefore invisible to this review. Benchmarks were left out. No seed changed, and no test gained a skip.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestResolveProposals` | Deleted. The simulation accepts `Unknown` for any proposal. | **Weaker; restored** in `internal/raft/core`. |
| Four tests of the pacer | Rewritten for a new algorithm. A slow sender's rate lost its lower bound, and a node that becomes idle lost its case. | **Weaker; both restored.** The 2% bound on the settled rate has no counterpart; 70% of the capacity within twice the tail, in 12 settings, replaces it. |
| `TestStreamedReplyIsASnapshotAndBlocksNoWriter` | The limit rose from 2 to 4 and then 6 MiB. | **Looser; partly restored.** The meter now charges buffers that it ignored: 2.6 MB for a flushed list, and 3.2 to 4.2 MB otherwise. A flushed case now has a limit of 3 MiB. |
| `TestSlowReadersOfSmallRepliesCountAgainstTheBudget` | The budget fell from 512 to 128 KiB, and the value from 50 to 20 KB. | Same assertion, easier setting. The budget is still twice the fixed charge of a connection, which fell from 256 to 64 KiB. With the old numbers the test times out: not all four readers are disconnected. That fits the smaller charge, but I did not check that charge against real memory. |
| `requireNoLeader` in three replica tests, and the vote floor, idle leader and failed transfer tests | Moved to the simulation. | As strict for decisions: 20 seeds and 20 s of virtual time in place of 1 s. The last three no longer run with real timers and sockets. |
| `requireNoAnswer` in `test/recovery` | Waits for `UNAVAILABLE` in place of 1.5 s. | As strict: that reply needs 3 s without a leader, and every earlier reply must still be an error. |
| Committer tests | Round-trip probes are off. | As strict; `TestOverlappingBatchesAreLinearizable` has them on. |
| `TestSplitCursorsDividesOneSlot` | The budget rose to 256 MiB, and it covers deltas only. | Narrower, but `TestBasesAndDeltasReproduceTheSlots` and the random test cover several tables. |
| `TestWarmSlotsCachesOnlyCurrentValues` | Replaced with its feature. | As strict about stale values. |
| `TestSecondBuildOfASlotRunsAfterTheFirst` | Now for one tag, as the lock is. | Same assertions. |
| The migration simulation | `HoldReads` gets no faults, and throttled writes are delayed in place of dropped. | Follows the product. The convergence limits are unchanged. |
| `TestBlockingReadFallsBackToThePoller` | Deleted with the poll mode. | Nothing is left to test. |
| Nested `MULTI` | Now aborts the transaction. | A documented change with its own test. |
| Planted bugs, concurrent transfers, the storage random test, the fault matrix, the Spin models | Run by default, or gained writers and cases. | Stricter. |
| `test/consistency` | Parses replies with the product's RESP client. | The checks are unchanged, but it is less independent. |

## Not covered

- The machine's page cache held all tables, so reads went through the point reader and compactions but rarely to the device.
- There were no separate machines, so commits rarely overlapped, and no slots of 732 MB. The 500 ms bound at capacity is not checked here.
- Lost unsynced writes and clock jumps ran only under `slotkv chaos`, with small data. The full-size runs had no partitions.
- An upgrade during the change stream or the hold, a shard with mixed versions, `--on-divergence refuse`, TLS, full disks, import and export,
  20,000 clients and the 2 GB sorted set were not run.
- The scripts of the upgrade and of the faults around `slotkv bench` were not kept.
