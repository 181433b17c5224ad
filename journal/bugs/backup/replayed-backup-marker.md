# A backup held half of each `RENAME` after its follower had restarted

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** The answer that named the backup's marker was delayed. Meanwhile slots moved away, their keys were renamed, the slots moved back and the
follower restarted. The backup had 1,600 keys instead of 800.

**Cause.** A store ingests an import's tables before a checkpoint covers the earlier entries. The replay of the marker pinned those tables together with the
earlier writes.

**Fix.** A replica pins nothing for a marker that was in its log at its start. The command then asks for a new marker.

**Test.** `TestReplayedMarkerPinsNothing`.
