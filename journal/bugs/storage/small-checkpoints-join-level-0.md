# A few small checkpoints made one compaction rewrite the whole store

**Found by** reading Pebble's choice of inputs, and then shown in a unit test.

**Cause.** Each checkpoint cut its tables so that their compaction would fit the disk reserve, but at other keys than the one before.
The tables of level 0 then overlapped in a chain, which a manual compaction takes as a whole. A full disk has no room for that.

**Fix.** A checkpoint also cuts at the bounds of each group of overlapping tables that one of its cuts falls into.

**Cost.** A checkpoint of a store that is large for its disk has up to three times as many tables.

**Test.** `TestSmallCheckpointsDoNotJoinLevel0IntoOneCompaction`.
