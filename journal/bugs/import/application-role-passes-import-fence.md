# The application role could write through the fence of an import

**Found by:** an independent reading of the importer.

**Symptom:** `IMPORTSLOT BEGIN` and `APPLY` ran on a fenced slot without the operator role, and `BEGIN ... EXCLUSIVE` could flush an open slot.

**Cause:** `import files` needs both with the application role, and the live import shared them.

**Fix:** On a fenced slot, they run only within `IMPORTSLOT LOAD`, which needs the operator role. `BEGIN` is refused on any other slot.

**Test:** `TestUnfinishedImportIsFencedAndReported` and `TestImportGenerationsFenceEachOther`.
