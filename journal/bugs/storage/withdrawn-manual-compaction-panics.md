# A failed or cancelled compaction of deleted data crashed the node

**Found by** `TestRestoreStopsAtTheDiskReserveAndCanBeRepeated`, once full disks were compacted more often.

**Symptom.** A node with a full disk ended in `pebble.(*DB).runPickedCompaction`, with `unlock of unlocked mutex`.

**Cause.** Pebble 2.1.7 remembers the compaction that waits for a grant. `DB.Compact` withdraws its pending parts when its context ends or
one part fails, but leaves that choice in place. The next grant then fails an assertion.

**Fix.** The store never lets Pebble withdraw a compaction that can still be granted. It asks for one part at a time, a caller that gives
up only stops waiting, and `Close` ends all grants first. The parts are smaller on a disk with little space.

**Cost.** The parts of a manual compaction no longer run two at a time.

**Test.** `TestCancelledManualCompactionDoesNotPanic`.
