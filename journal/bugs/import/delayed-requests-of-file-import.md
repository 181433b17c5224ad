# A delayed request of `import files` made the next import load nothing

**Found by:** an independent test of import and export.

**Symptom:** A retransmitted `SET` marked the file as loaded after its import had ended, and the next import exited with 0 without 1,000 of 1,000
keys. Delayed `BEGIN` requests left markers, on which delayed batches could apply again.

**Cause:** The markers named the file but not the run.

**Fix:** The node gives each new marker a random generation, which every later request must name. An unused marker expires after a day. The protocol
changed, so the command and the nodes must both be upgraded, and the deletion of markers takes two requests for each.

**Test:** `TestReplayedWritesOfAFileImportChangeNothing`.
