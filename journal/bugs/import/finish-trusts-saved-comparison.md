# A repeated `--finish` succeeded without the source's later writes

**Found by:** an independent test of import and export.

**Symptom:** After an interrupted `--finish` and 1,000 more purchases at the source, the repetition exited with 0 without them. It also succeeded on a
cluster that had been flushed after a rehearsal.

**Cause:** A flag in `--dir` made every later run skip the source. An interrupted `import release` set it too.

**Fix:** The markers now stay until the release, so each run follows the source and compares all fenced slots again. If some slots are open already,
any write of the source fails the run. The directory of a finished import is refused. The costs: a repetition takes a full comparison, and after a
late failure the destination has exact expiry times, so a key can expire there early and need `--repair`.

**Test:** `TestFinishNoticesWritesAfterTheComparison` and `TestFinishChecksTheSourceAfterAPartialRelease`.
