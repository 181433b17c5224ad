# A drain's report counted on a spare in a crash loop

**Found by** a reading of the code, and then shown by the test below. A dry run had no blocked replica, although the drain would wait.

**Cause.** The report takes a spare that has not reported a map yet for usable, because it is about to be. That skipped the other conditions too:
a crash loop, a reserved stop and an unreleased replica. It shows for a spare that has also lost its directory.

**Fix.** The report and the moves share one predicate, and only the moves also require the map. The obstacle's text mentions crash loops.

**Test.** `TestDrainReportCountsOnNoSpareInACrashLoop` in `test/control`.
