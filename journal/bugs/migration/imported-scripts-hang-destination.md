# The first new script after a migration hung the destination

**Found by** an independent test of migrations.

**How it showed.** Clients ran 2,000 different scripts a second during a migration of 27 s. The first new `EVAL` after the cutover then kept the destination's leader from answering any command for 49 s.

**Cause.** The change stream carries each stored script but no eviction, so the destination held all of them. It then scanned all remaining scripts for each one that it evicted, under the mutex for which every other `EVAL` waits with its worker.

**Fix.** The eviction sorts once. Its scan ends at the limit of 500 scripts or 16 MiB, and the rest goes by range deletions that spare the scripts in use, so the work does not grow with the import. Sorting alone would still have read millions of scripts after a migration of an hour. The imported scripts stay on disk until the next scan, which a leader runs for its first new script and for every 500th.

**Test.** `TestEvictionAfterAnImportOfManyScriptsIsBounded` counts the eviction's operations, and checks which scripts remain.
