# The rebuild of a log-only replica repeated under writes

**Found by** an independent test of replication and disks.

**Symptom.** With 120 MiB, a link of 20 MiB/s and 14 MiB/s of writes, a replica that had lost only its store needed two snapshots. An emptied one needed one.

**Cause.** Its entries travel through Raft, so its spool ended at once, and with it the pausing of the tables. Raft's connection got too little of the link, and fell behind the retained log.

**Fix.** Until the installation, the tables also pause while the recipient's match index lags, provided that it advances.

**Cost.** Such a snapshot takes longer under heavy writes.

**Test.** `TestSnapshotYieldsToTheEntriesOfALogOnlyRecipient`.
