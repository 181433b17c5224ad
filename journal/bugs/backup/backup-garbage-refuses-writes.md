# Overwritten data stayed during a backup until writes got `OOM`

**Found by** a review of the limits of the compaction of overwritten values, and then shown on real processes.

**Symptom.** A shard had 150 MiB on disks of 700 MiB, and one replica was down. While a backup was paused, a client overwrote 15 MiB/s. From the 21st second on, 121 of 750 batches got `OOM`.

**Cause.** The snapshot of a backup keeps the tables that compactions replace, and postpones the compaction of garbage. Nothing bounded that.

**Fix.** A replica releases the snapshots that are over 10 s old once their garbage exceeds twice the remaining spare space. The command already continues a failed copy on
another replica, with the unfinished slots. In two runs no write was refused, and the backup passed `backup check`.

**Cost.** On such a disk a `verify` fails, and so does a backup of which no replica finishes one part in that time. The error names the cause.

**Test.** `TestSnapshotIsReleasedBeforeItsGarbageFillsTheDisk` failed before.
