# Promise check of staged and forwarded transactions

A model that had written none of the code checked the changes since 0757133 against [the guarantees](../docs/guarantees.md).
It read the new code for faults, and then aimed a recorded workload at them. All clusters ran on one overloaded machine, on tmpfs.

## Faults found

| Fault | Evidence | Fix |
| --- | --- | --- |
| **Acknowledged writes were lost.** A slot has one staging record, but transactions above 4 MiB excluded each other only by tag. The later commit overwrote the record, and the rest of the earlier transaction was never applied. | Without any injected fault, 8 s of three writers on one slot gave 89 partial and 13 stale reads, and a wrong `DBSIZE`. `verify` passed, because the replicas agreed. | A staged commit waits for the older one of its slot. `TestConcurrentLargeTransactionsOnOneSlotAreAllApplied` |
| `SCAN` and `KEYS` lock no tag, so they saw the intermediate states of a key: they missed one that the transaction deleted and recreated, or listed one that it created and deleted. | 201 of 520 `KEYS` replies in the same run, some of them due to the first fault | Only the last write of each storage key is staged. `TestLargeTransactionStoresNoIntermediateKeyRecord` |
| `restore --tag` counted a record twice if a staged transaction replaced it, and so refused a tag below its limit. | By reading | `TestRecordsThatAStagedTransactionReplacesCountOnce` |
| The shared fault injector could hardly expose a stale read to `test/consistency`. | See [below](#changed-tests). | The partition starts with the pause. |

No existing checker wrote more than 4 MiB in one transaction on two tags of a slot, so none could have found the first two.

| Option for the lost writes | Verdict |
| --- | --- |
| Lock the whole slot | Rejected. Small writes of the slot's other tags would wait, which staging exists to prevent. |
| One staging record for each transaction | Rejected. Loading a slot, the export and the restore of a tag would each need a range read, and large entries in flight are limited anyway. |
| Restart the later transaction, as for a conflicting multi-entry write | Rejected. Each waiter would execute again after every commit. |
| Wait for the older commit while holding the locks | Chosen. The older one acquires no further lock, so there is no cycle. |

## Recorded workload

Two shards. Four writers, three of them on one slot, ran a script that rewrites 110 strings with expiry times and a hash (4.6 MB), and deletes and creates keys.
Readers checked that all keys had one generation, and none older than the last acknowledged one. Others ran `KEYS` and `WATCH`.
Six clients appended unique values at random nodes: three by `MULTI` in lockstep, and three as redis-py, with transactions and plain commands in one pipeline.
The final lists had to hold each acknowledged value once, at the returned index and in order, and no refused one.

| After the fixes | 80 s, `--memory 1GiB` | 150 s, `--memory 256MiB` |
| --- | --- | --- |
| Leaders killed; paused | 14; 10 | 34; 17 |
| Migrations; confirmed cancels | 14; 14 | 26; 22 |
| Large transactions acknowledged; unknown | 1,090; 48 | 773; 113 |
| Reads; `KEYS`; `WATCH` | 5,654; 6,717; 671 | 3,459; 5,694; 612 |
| Appends acknowledged; refused; unknown | 27,109; 16,482; 100 | 31,903; 23,537; 224 |
| Backups checked | 16 | 17 |
| Wrong answers | 0 | 0 |

The backups were taken under those faults. Each was restored by slots and by tag, and exported and loaded into Valkey, and all three had to agree.
By their sizes, 30 held staged parts. `DBSIZE` matched `KEYS` after each restore, and `verify` passed during and after the faults.
In the second run a leader was also killed during each restore of slots. One of 18 failed with a connection reset, before any change; by its message, the seed died during the first status request.

No forwarded transaction was applied twice, reordered, or applied after a refusal. The leader runs them with the application role, so the first node's check is the only one.
It is complete, and `TestForwardedTransactionNeedsThePermissionsOfItsClient` now covers it.

## Data of 0.1.0

The binary of 94888bb wrote 200 keys: every type, packed and large, with long names, expiry times of keys and fields, `ONCE` tokens and scripts.
It took a backup, and all its processes were killed during a migration, once with chunks in the log and once at the start of a transfer of tables.
The current binary completed both migrations. Values, expiry times and scripts were equal after opening, after moving the slots back, after restoring each tag,
and after restoring into a new cluster. Clusters of mixed versions were not run.

## Changed tests

| Change | Verdict |
| --- | --- |
| 8d34af6, longer ticks in server tests | As strict. No assertion changed, and the tests of a lost quorum keep the default. |
| 0ba3ea0, the wait for a free-space sample | As strict. The refusal must still end at once, and the wait is shorter than its own expiry. |
| `test/migration/disk_space_test.go` | Stricter. The rebuild is now required, and does not fit beside the old store. The import has 70 MiB instead of 80, and must still not cross the reserve. |
| ceab3cb, the shared injector | The checkers are unchanged and there are more kinds of faults, but one was weaker, as follows. A disk fault now also waits until its group has all voters. |
| The tests of a backup and a restore under failover, and of a restore at the reserve | They now set `IsRelayed` to time their faults. No committed test interrupts the default path, on which nodes read and write the files. The workload above did. |
| The other changed fault tests | Renamed interfaces, or added assertions |

The old test partitioned a stale leader when it paused it, and the injector only just before resuming it. The successor's messages were then already in its socket buffers.
With a planted read that skips the quorum, the test passed with the injector and failed with 37 violations after the change. The test of 0757133 also
missed that bug, so one run of 50 s proves little for either; each had two or three such faults. A planted old owner that keeps serving failed the test after 2 s, by the
nodes' own check, and a trusted old disk made it time out.
`slotkv chaos` still catches its two planted bugs that need a pause.

## Random faults on the final code

These ran on d188964 with the changed injector. None found a violation. The nodes' logs of the first three show 20 replica rebuilds from a snapshot.

| Run | Faults | Migrations | Operations |
| --- | --- | --- | --- |
| `slotkv chaos --duration 200s` | 113 | 788 | 226,964, and 305,918 of players |
| `test/consistency`, seed 7, 150 s | 73 | 728 | 306,518 |
| `TestManyTagsInFewSlots`, 400 players, 150 s | 35 | 42 | 165,517 |
| `slotkv chaos --duration 75s` | 40 | 392 | 103,068, and 128,134 of players |
| `test/consistency`, seed 1, 50 s | 25 | 296 | 190,814 |

Their workloads have no staged transaction on several tags of a slot. Only the unit tests named above cover that in the repository.
