# A repeated migration left every map with the former owner

**Found by** an independent test of the fix for [repeated migrations](later-migration-discards-handoff.md), which had caused it.

**How it showed.** After `recover-controllers`, the operator repeated a migration that was still copying. The first one completed, and reads then looped on `MOVED`.

**Cause.** The failed second migration raised the source's epoch. Its ownership report looked for a live export only at that epoch, so a rebuild recorded the source above the first migration's ID.

**Fix.** A slot is reported below the ID of any live export that covers it.

**Test.** `TestOwnerIsReportedBelowItsLiveExportAfterALaterOneFailed`.
