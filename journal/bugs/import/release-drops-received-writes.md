# `import release` omitted the last writes that the importer had received

**Found by:** an independent test of import and export.

**Symptom:** After the source was killed, the destination lacked 262 writes that were complete in the spool.

**Cause:** The receiver returned at a read error without syncing the spool and saving its offset.

**Fix:** It does both whenever the link fails or the command is interrupted.

**Test:** `TestReleaseAppliesTheLastWritesOfALink`.
