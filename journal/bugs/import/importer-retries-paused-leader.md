# A paused destination leader could end the importer

**Found by:** an independent test of import and export.

**Symptom:** The importer once exited while a leader was paused.

**Cause:** After a timeout, it chose the next node at random, which could be the paused one. Each such attempt takes a quarter of `--stall-timeout`.

**Fix:** It takes the next address in turn.

**Test:** `TestRouterLeavesANodeThatHasFailed`.
