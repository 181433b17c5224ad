# A restore of several large hash tags in one slot never finished

**Found by** a test on real processes, with 18 players in each of two slots.

**How it showed.** `restore --tags-file` with eight tags of 9 MB in one slot restored none, and failed with `no shard accepted writes`. In different slots it succeeded.

**Cause.** A slot has one restore lease. The command wrote four tags of a shard at once, and each writer ended the lease of the others before their requests had arrived.

**Fix.** The command writes one tag of a slot at a time.

**Test.** `TestTagsOfOneSlotDoNotEndEachOthersLeases` in `test/archive`.
