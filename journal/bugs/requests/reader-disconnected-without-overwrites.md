# A steady reader was disconnected although nothing was overwritten

**Found by** an independent check of [the fix for overwrites beside a slow reader](../storage/overwrites-outlast-postponed-compaction.md).

With 390 MiB of distinct keys on disks of 700 MiB and no writes, a `GET` of 30 MB was disconnected after 11 s, and so was its retry.

**Cause.** All tables above the last level counted as garbage that readers keep, also imported ones and those from before the read.

**Fix.** Only their growth since the last sample without a reader counts, and none while an import postpones compaction.
New keys that are written during the read still count, because the store cannot tell them from overwrites.

**Test.** `TestViewsAreNotLimitedByTablesThatPredateThem`.
