# A backup or a migration spread a future timestamp

**Found by** an independent test of the design's assumptions, on real processes.

**How it showed.** Shards whose clocks were always right restored without a day's writes, after a backup or the move of an empty slot.

**Cause.** A cut and an `Activate` followed the highest timestamp without a bound.

**Fix.** A cut needs only the overlap of its holds, so a leader does not follow a time that is over 5 s ahead, and logs that. An `Activate` must follow its `Handoff`. So each answer of the destination
carries its limit, and a source beyond it aborts before the handoff.

**Cost.** Such a shard cannot be drained while archiving is on. With archiving off it can, since a jump of a year would otherwise block that for a year. The destination then records inexact times.

**Test.** `TestBackupAndMigrationSpreadNoFutureTimestamp` in `test/archive`.
