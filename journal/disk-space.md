# Disk space of bulk writes

## Problem

Moving 900 MB to a shard with 768 MB volumes filled all three of them. The reserve only refused client writes;
staged tables and import entries ignored it. `Discard` then could not commit, the shard's own slots failed, and a
restart failed because Pebble writes a new manifest when it opens. Reading the rebuild path showed the same kind of
fault: a snapshot was written until `ENOSPC`, deleted, and sent again 200 ms later, without end.

## Decision

One function, `Store.CheckBulkWrite`, compares a block with the free space that `statfs` reports at that moment.
Imports stop a quarter of the reserve above it, so client writes are never refused because of one. Repairs
(compactions, snapshots, tables whose entry has committed) may use all but its last quarter, because a full shard
must be able to regain a replica.

| Option | Result |
| --- | --- |
| A ledger of reservations in the store | Rejected without building. Hard links, compaction, the log and other programs all change the free space behind its back, and it must be rebuilt after each restart and change of leader. |
| Measuring before each block | Chosen. It has no state, and costs one `statfs` for each block of up to 256 KiB. Blocks in flight can overshoot, which the margin absorbs. |
| Admission from the heartbeats' free bytes | Rejected. They are seconds old for followers and do not include the reserve. |
| Admission by asking every replica of both shards | Chosen. What a running import still needs is the source's size of its slots minus the destination's, so the controller stores nothing. |
| The followers' `IsDiskFull` bit as the signal to roll back | Rejected. It is set only inside the reserve, when client writes already fail. The leader polls the followers instead while import entries arrive. |
| Deleting the staged tables of a discarded import before the checkpoint | Not built. A replay would need a durable mark to skip their entries, and so would a peer that fetches them. |
| Ballast files | Chosen. One of 8 MiB lets the process start, and one that follows the peak of the dirty bytes lets the checkpoint that frees space complete. |

The rollback needed no new message: the rejection of the source's periodic probe already aborts an export.

## What went wrong

- The first version freed only staged tables. After the rollback of an import that travelled in the log, a follower
  on a 128 MiB volume still had 22 MB of log and the dirty records, and less than 10 MiB was spare when the run was stopped
  about 30 s later. `Discard` now asks for a checkpoint and a truncation when space is low.
- That run also pointed at the log's segments, which grow fourfold up to 64 MiB and are allocated whole. One step
  could exceed the margin of a small disk, so a segment now takes at most 1/32 of the free space.
- I assumed that a rebuild only had to stop in time. But it writes the snapshot beside the old state, and
  `store.damaged` keeps its space too, so a replica on a disk that was more than half full could never return. It now
  deletes the damaged copy, and sets its old state aside if the leader reports a quorum without it.
- The first rebuild test was wrong: on a busy machine the follower truncated its old log in time, the snapshot fitted,
  and the exit that the test waited for never came. Loading by migration instead showed, by reading, that staged hard
  links would keep the old store's space, so they now go when a replica is set aside.
- The first two runs of the reproduction passed because its load generator had not started. The migration's
  size of 0 B gave that away.
- A test of a full store timed out once, and I took it for slowness. It was a store that could never free space. Checkpoints
  cut their tables by the stored bytes below them only while the disk was full. Deletes written just before became one small table
  over the whole store, and its compaction needed half of the store's size. Every checkpoint now limits that overlap to an eighth
  of the spare space or of the reserve, whichever is larger, and the reclaimer continues after a part that does not fit.

## On ext4 volumes of 768 MB

| Run | Result |
| --- | --- |
| Move 900 MB | Refused at admission: 906 MB needed, 575 MB spare. |
| Move 400 MB; another program takes 250 MiB meanwhile | Rolled back with 310 MiB free. The space was back within 4 s, and no replica crossed the reserve. |
| Kill all three replicas, fill the volumes to 0 bytes, restart | All start with 12 MiB of released ballast and elect a leader that serves reads and deletes. |

## A restore that fits

The restore's check used an import's limit and counted the Raft log as used, so it refused backups that fit. Each replica
now computes its spare space for the state after the restore: its store replaced by the backup's size, the reserve that
this size implies, and a log of three segments. There is no rollback margin, because a restore never rolls back. A full
disk shortens the checkpoint interval to 4 MiB, which makes the assumption about the log true on followers too.

I expected that to be enough. The new test (60 MiB on volumes of 134 MiB) then stalled in 3 of 12 runs with every slot
fenced, which is the loss that the check exists to prevent. The followers still held the tables of the cleared slots. Each slot keeps
its fence record, so no table lies wholly inside a range delete, and once new data lay above the old tables their compaction needed more
space than was free. The old margin had only made this rarer. A replica without room for both copies now compacts between the
clear and the load, when the compaction writes almost nothing. 12 of 12 runs passed after that, in 8 s instead of 9 to 35 s.
A later run was refused by 1 MiB. Pebble's size omits the tables that a checkpoint is writing, so the check now measures the
directory.

## Do the tests catch the faults?

On 94888bb these tests stop early, because that binary lacks the space query and the simulated volume. So each fix was
reverted alone on 0757133.

| Reverted | Test | Failure |
| --- | --- | --- |
| Admission | `TestAdmissionCountsEveryReplicaAndRunningImports` | The migration is admitted and copies 41 MB. |
| The planner's spare bytes | `TestPlanLeavesTheReserveFree` | The slot is planned onto the full replica. |
| `CheckBulkWrite` | `TestImportRollsBackAtTheReserve` | With log entries the follower crosses its reserve. With staged tables the import succeeds instead of rolling back. |
| Ballast files | `TestShardRestartsOnExhaustedDisksAndFreesAnImport` | All three replicas exit: `MANIFEST flush failed: no space left on device`. |
| The check of each snapshot block | `TestReplicaIsRebuiltOnADiskThatHoldsOneCopy` | **It passed**, because its snapshot of 41 MB nearly fitted anyway. It now has 83 MB for 50 MiB and requires the rebuild, and fails with `no space left on device`. |
| The restore's check before each request | `TestRestoreStopsAtTheDiskReserveAndCanBeRepeated` | The volumes reach `ENOSPC`, and the shard has no leader. |
| The new space check | `TestRestoreIsRefusedOnlyIfItCannotFit` | The backup that fits is refused. |
