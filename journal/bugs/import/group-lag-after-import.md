# A consumer group's lag was wrong after an import from Redis 7.2

**Found by:** an independent test of import and export.

**Symptom:** The lag was 0 at the source and 1,000 at the destination.

**Cause:** That version replicates a group's position without its `entries-read`.

**Fix:** `--finish` copies the counter from the source where it differs. `import release` has no source to read it from.

**Test:** `TestFinishCopiesTheReadCounterOfAGroup`.

The lag after `import release` has no script, because CI installs no Redis 7.
