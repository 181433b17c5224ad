# A write pause that does not grow with the data

`import live --finish` took 8.6, 15.3 and 28.2 s for 350, 700 and 1,400 players of 290 kB, with the source paused. Two of its steps read every key: the comparison,
and the pass that subtracted 2^60 ms from each expiry time. Now the pause is 0.49 s for 0.94 GB and 0.48 s for 10.2 GB (one run each, `TestSwitchOfPlayers`).
Either step alone would have kept the pause linear, so their gains were not measured separately. The other options below were rejected by reasoning, and not built.

## Expiry

| Option | Verdict |
| --- | --- |
| Restore the times before the pause | A key then expires at the destination while its `PERSIST` is on the way. That caused three of the importer's bugs. |
| Restore them after the release | Clients read wrong times, and the importer races their writes. |
| Nothing expires in a fenced slot | Chosen. One flag of the transaction, set from the fence. The importer stores true times, and its state for "keys may have expired" is gone. |

## Comparison

| Option | Verdict |
| --- | --- |
| Trust the stream after one scan | Skipped commands and geo searches would differ unnoticed. |
| Compare each written key whole | One `ZINCRBY` puts a leaderboard of any size into the pause. |
| Compare at an exact offset, with `DUMP` and `INFO` in one transaction | A large value stalls the source, and the applier must stop for each. |
| Make the written elements pending, and retry whatever differs | Chosen. It needs no offsets: the lag only causes a retry, and the last comparison follows the last write. |

Lists and strings have no stable names for their elements, so a large one that is written all the time is still compared whole in the pause. The importer then does not report "ready to finish" if a round takes 2 s.
The comparison reads from the primary, because Valkey 9.1's replicas can differ from it. Its effect on the latency of the source's clients was not measured.

An interrupted repair used to leave keys that the next full comparison found. Now the checkpoint names the keys and the repair's temporary keys before it starts.

## Several importers

| Option | Verdict |
| --- | --- |
| A fixed range of slots and a directory for each | No takeover, and one importer could release its slots while another fails. |
| Leases and progress in the destination | Needs no shared file system, but a takeover loses the snapshot and the received writes, and the finish becomes a distributed commit. |
| File locks in one `--dir` | Chosen. `--finish` takes all assignments and stays one process, with the checks that earlier bugs have added. Several machines need a shared file system, which was not tested. |

## Slot moves

Valkey 9.1's atomic migration replicates `CLUSTER SYNCSLOTS` and plain writes on the target, and `UNLINK` on the old owner. Redis 8.8 sends an empty `FUNCTION RESTORE`, payloads with a checksum of 0 (found by `TestSharedImportUnderRandomFaults` with `-server redis-server`) and `TRIMSLOTS`.
Continuing the slot from the target's stream would need a common order of two streams, so moved slots get a new snapshot. `PSYNC` cannot select slots, so only the load and the comparison are limited to them.

Keys of foreign slots used to stop the import, which also caught a migration abandoned with `SETSLOT STABLE`. They are now dropped, so `--finish` counts them at the source.

## The model

Two mutants survived at first. Keeping the keys of a slot that had returned was hidden by the repair, so a third of the schedules now has no misapplied write and may not repair.
A final round that omits known differences is equivalent there, because a checkpoint does not store them as known; a unit test covers it.
The model has its own driver, so the importer's I/O is covered only by `test/importexport`.

Thirteen earlier reproductions of the live import pass as adapted copies: with the new file names and `--follow-primary`, and with `--compare-all` where they interrupt a long `--finish`.
Three of them waited for the restoration of expiry times, and now wait for the comparison. Nobody else has checked these copies.
