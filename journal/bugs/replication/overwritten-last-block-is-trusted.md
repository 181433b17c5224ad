# `trust-disks` resumed a log whose last block was overwritten

**Found by** an independent check of the fix in `journal/bugs/replication/damage-passes-for-torn-tail.md`.

**Symptom.** After a power failure, the last 4 KiB of one of two current logs held random bytes. A truthful `trust-disks` resumed it beside
the lagging third replica, and 26 of 200 acknowledged keys were lost.

**Cause.** Damage that left no later batch looked like an interrupted write, and such a log could be trusted.

**Fix.** Eight bytes now follow the last batch in the same write, so an undisturbed end can be recognized, also in a recycled file. An even
salt marks such segments, and earlier releases read them as before. A log with any other end resumes only with the positions of all voters.
`force-recovery` does not count it as an intact voter, and still insists on the latest log.

Two ways to tell damage from a torn write were rejected by reasoning. A second block with the acknowledged length doubles small writes, and
misses damage of two blocks. Zeroing recycled files doubles all writes, and misses a zeroed block.

**Cost.** If a power failure really tears a write and another machine of the group stays dead, the group needs
`trust-disks --accept-torn-logs` (`journal/bugs/replication/torn-log-forces-a-loss.md`). For a deleted last segment, see
`journal/bugs/replication/deleted-last-segment-is-trusted.md`.

**Test.** `TestOverwrittenEndOfTheLogIsNeverIntact`, `TestUninterruptedWritesLeaveNoTornTail`,
`TestTornLogBesideALostVoterAllowsAForcedRecovery`, and `TestSimulationWithDestroyedLogTails`, which fails for a mutant without the fix.
