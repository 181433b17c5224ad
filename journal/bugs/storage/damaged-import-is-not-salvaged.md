# An imported table that was damaged on every replica stopped its shard

**Found by** an independent test of disk faults; release 0.3.0 has it too.

**Symptom.** All three nodes of a destination were killed before their next checkpoint, and a different bit flipped in each copy of one
imported table. They waited for that table forever.

**Cause.** The replay needs the whole file, each replica deleted its damaged copy, and a salvage covers only the data of a checkpoint.

**Fix.** A replica keeps its damaged copy under another name. If no peer sends an intact one, it reads the copies of two peers, takes each bit from the
majority, and stages the result if it has the digest of the log entry.

The majority is wrong if two copies are damaged at one position, and does not exist if one is missing. So the replica then tries each copy's version of
each run of sectors in which they differ. The digest of 64 bits decides among at most 64 combinations. A run that is damaged in all copies and has no
right majority still needs a backup, as does damage that needs more combinations: four runs with three copies, or seven with two, can exceed them.

**Why the rest stays.** Bytes that are damaged in every store, and whose entry has left the log, exist nowhere in the shard. Serving the other keys would report the lost ones as absent,
and the store cannot list which those are, because their names were in the same blocks. The known bug `key_range_damaged_everywhere_stops_shard` shows that.
The bound on combinations can only be moved: they grow exponentially with the damaged runs, and each costs a digest of the file. A digest for each block would avoid the search, but is a new format of the log entry, and was not built.

**Test.** `TestTableThatIsDamagedOnEveryReplicaIsSalvaged` and `TestTableIsAssembledOnlyWithItsDigest`. The latter replaces `TestWrongMajorityIsNotStaged` (removed in f405d092),
whose input is now salvaged, and keeps its check that a failure leaves no file.
