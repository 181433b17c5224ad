# A repair chose a spare whose disk was too small, and could not leave it

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A shard of 40 MB got a spare with 8 MiB beside a usable one, and kept two voters. Replacing that spare was refused.

**Cause.** The choice ignored the free space in heartbeats, and only a node that was down could be replaced during a replacement.

**Fix.** A spare needs the shard's size, an eighth more and 16 MiB, unless the operator names it. From cluster version 4 on, `replica replace` accepts a spare that has no vote yet.
[A later fix](spare-fills-during-repair.md) covers a disk that fills during the copy.

**Test.** `TestRepairAndReplacementSkipUnusableSpares` and `TestStuckReplacementBlocksNeitherATransferNorAnotherSpare`.
