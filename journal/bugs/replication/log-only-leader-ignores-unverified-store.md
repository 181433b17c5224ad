# A leader without a store never handed over to an unverified one

**Found by** an independent test of replication and disks.

**Symptom.** At the first start after an upgrade, with one machine down, the replica that had lost its store won the election. The shard served nothing, although the other replica was intact.

**Cause.** An unverified replica reports no applied index, so it was no transferee, and only a leader can serve unverified.

**Fix.** A log-only leader that finds no verified voter hands over to any voter that has a store and the whole log.

**Cost.** None.

**Test.** `TestLogOnlyLeaderHandsOverToAnUnverifiedStore`.
