# The followers of a recovered shard read a slot that had left it

**Found by** an independent test of recoveries.

**Symptom.** While the new owner had no leader, `READONLY` reads returned an overwritten value. Script loads, `SCAN` and `DBSIZE` failed on
the whole shard.

**Cause.** The hold of `journal/bugs/recovery/survivor-serves-exported-slots.md` existed only on the leader, and like that of a cutover it blocked those commands.

**Fix.** The hold now lasts only until a replicated entry suspends the slots, which every replica then treats as not owned. A shard below
cluster version 4 cannot commit that entry, and still has only the hold.

**Test.** `TestForcedSourceSuspendsTheSlotsOfAnUnreportedMigration`.
