# A forced survivor kept the partial copy of a cancelled migration

**Found by** an independent check of the recovery fixes; release 0.3.0 has it too.

**Symptom.** `verify` kept failing with "imported by shard 1 without an active migration".

**Cause.** The recovery lost the Discard entry. The repair ends an import only if the map has a newer epoch, which a rollback does not create.

**Fix.** Every 2 s during an import, the leader of a recovered shard asks the source's leader, and rolls back unless that reports the same
migration as active. The first version kept an import that the source's history no longer listed; 9cc6b571 ended that.

**Test.** `TestSurvivorThatMissedACancellationDiscardsItsImport` failed before. `TestImportThatItsSourceHasForgottenIsOrphaned` covers the forgotten import.
