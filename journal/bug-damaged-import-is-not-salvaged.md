# An imported table that was damaged on every replica stopped its shard (partly fixed)

**Found by** an independent test of disk faults; release 0.3.0 has it too.

**Symptom.** All three nodes of a destination were killed before their next checkpoint, and a different bit flipped in each copy of one
imported table. They waited for that table forever.

**Cause.** The replay needs the whole file, each replica deleted its damaged copy, and a salvage covers only the data of a checkpoint.

**Fix.** A replica keeps its damaged copy under another name. If no peer sends an intact one, it reads the copies of two peers, takes each bit from the
majority, and stages the result if it has the digest of the log entry. A table of which two copies are damaged at one position, or one is missing, still needs a backup.

**Test.** `TestTableThatIsDamagedOnEveryReplicaIsSalvaged` and `TestWrongMajorityIsNotStaged`. The expected failure `import_damaged_twice_is_not_salvaged` shows what remains.
