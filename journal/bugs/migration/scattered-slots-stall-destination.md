# Importing scattered slots stopped all writes of the destination

**Found by** an independent test of migrations.

**How it showed.** 4,096 single slots moved to a shard that stored the slots between them and took 15 MB/s. Its writes stopped for 11 to 61 s.

**Cause.** The import excised each range by itself. Every excise syncs the manifest and splits tables, and checkpoints waited meanwhile, so the write buffer filled.

**Fix.** More than 16 ranges are not excised. The import then writes range deletions in one table, as it already did while compactions were behind. **Cost:** such a table may land above the last level, and is compacted later.

**Test.** `TestExciseDeclinesScatteredSlots`.
