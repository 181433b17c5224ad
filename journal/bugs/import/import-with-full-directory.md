# A live import could not resume after its directory was full

**Found by:** an independent test of import and export.

**Symptom:** After an outage of the destination, each repetition failed to write a state file.

**Cause:** The applied part of the spool is freed only after the checkpoint is saved, which needs space.

**Fix:** The receiver leaves 1 MiB free for each source shard, and one more. At that reserve it disconnects, and keeps saving checkpoints until there
is space.

**Test:** `TestReceiverStopsAtTheReserveAndStillSavesCheckpoints`.
