# A replay ingested a damaged staged table again

**Found** by a reading of the code. It was not shown on real processes.

**Cause.** Apply checked only the size of a staged table. That file is a hard link to the one in the store, so it has the same damage.

**Fix.** A table from before the start of the replica is compared with the checksum in its entry, and fetched from a peer if it differs. A replay now reads those tables once.

**Test.** `TestDamagedTableOfAnEarlierProcessCountsAsMissing`.
