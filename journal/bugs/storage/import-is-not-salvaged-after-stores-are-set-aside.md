# An imported table with a damaged footer on every replica stopped its shard

**Found by** an independent check of [the earlier fix](damaged-import-is-not-salvaged.md). It is no regression.

**Symptom.** A different bit flipped in each replica's copy of the footer. All three set their stores aside, and every salvage failed.

**Cause.** Only the replay assembled a table from its copies. The salvage of the store precedes it, and must read the table's range, which no store could.

**Fix.** After a failed salvage, the replica checks the staged tables of its log against their digests. It assembles each damaged one, and writes the verified
result into the damaged inode. The store has ingested that inode as a hard link, so the next attempt reads it. On a file system without hard links the store
has its own copy, which this does not repair.

Skipping the slots that the replay clears was rejected: it does not help if the checkpoint lies within the import, and an error in that proof would drop keys.

**Test.** `TestImportedTableWithADamagedFooterOnEveryReplicaIsSalvaged` and `TestRepairOfAStagedTableReachesItsHardLink`.
