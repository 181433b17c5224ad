# A paused `--finish` of an abandoned import opened the slots of the next import

**Found by:** an independent test of import and export.

**Symptom:** 20,000 keys were served although the new import was never finished.

**Cause:** The release and abandon steps removed the fence of any import, and abandoning deleted the ID that stops a delayed fence request.

**Fix:** Both steps check the ID, keep it in the slot, and revoke the lease of the fence request. The commands without `--dir` read the ID with
`IMPORTSLOT FENCE`.

**Test:** `TestReplayedWritesOfAnAbandonedImportChangeNothing`.
