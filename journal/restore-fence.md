# Fencing the cluster during a restore

## Problem

A restore cleared and wrote one slot after another. Directed tests showed three faults:

- After an interruption, `verify` and `backup` passed, and restoring that backup served 1,038 of 20,000 keys.
- A write to a slot that the restore had not reached was acknowledged and then deleted.
- Every script went to every shard through `SCRIPT LOAD`, so two shards with 20 MB each exceeded the 32 MiB limit.

The options below were compared by reasoning; only the chosen design was built.

## Where the fence lives

| Option | Result |
| --- | --- |
| A flag in the controller | Nodes serve without the controller, so a partitioned or restarted node would miss it. |
| A flag for each shard | A slot that migrates during the restore would leave its fence behind. |
| A state in each slot's restore record (chosen) | It is an ordinary effect, so failover, migration and backup carry it. A step costs 16,384 small writes, in requests of 2,048. |

The steps are survey, fence, clear, load and release, and each ends on all slots before the next starts.

- Fencing deletes nothing, so a failure in that step is reverted. The emptiness check repeats under the fence, because
  the earlier `DBSIZE` raced with clients.
- Clearing is a step of its own. As part of the first batch it was refused on a full disk, so a restore could not replace the data that filled it.
- Releasing a slot with its last batch looked sufficient, and is not: clients would write to a half-restored cluster,
  and the repetition after an interruption would delete those writes. An interrupted release has the same problem, so the restore ID
  names its backup, and a repetition that finds all slots loaded from that backup only releases.
- `backup` and `backup check` look for the fence in the records themselves. That also refuses a backup which an earlier
  version took while a slot was half written. That version left no trace on the slots that it had not reached.

## Scripts

Sending all scripts to all shards without a limit multiplies their size by the shard count. A shard's scripts now go
where its slots go, as in a migration. They are read in pages, because imports can take them past the limit of one message.

## Disk space

The first admission check used the free space of the heartbeats. It ignored the reserve, and let a backup of 150 MiB
start on simulated volumes of 128 MiB. The check now asks each replica what an import may add. The shard's periodic disk
check alone was also too slow: eight concurrent requests took a volume to `ENOSPC`. The leader now measures before each request.

The expected failure `interrupted_restore_leaves_slots_fenced` shows the outage that a fence causes after an interruption.
