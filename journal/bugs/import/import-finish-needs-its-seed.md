# `--finish` failed in its last step if its only `--seed` had died

**Found by:** an independent test of the fixes to import and export.

**Symptom:** The seed was killed during the comparison, and the release failed with "connection refused".

**Cause:** The importer sent data to every node, but reached the controller only through the seeds.

**Fix:** Every node of the destination's slot map becomes a seed.

**Test:** `TestFinishSurvivesTheLossOfItsSeed`.
