# `import release` opened a moved slot empty without naming it (partly fixed)

**Found by:** an independent test of import and export.

**Symptom:** The slot lacked 100 of 100 keys, and the warning named other slots.

**Cause:** The old owner replicates `MIGRATE` as `DEL`. The new owner's stream stopped at its first key of that slot, and the warning named that
shard's original slots.

**Fix:** The release skips and names the slots of such writes, and applies the rest of the stream. The new owner may not be followed, so the importer
also reads `CLUSTER NODES` from each primary twice a second, and saves the slots that are moving. A move that starts after the last poll, to a node
that is not followed, cannot be seen.

**Test:** `TestReleaseNamesASlotThatTheSourceWasMoving`.

**A move after the last poll.** `MIGRATE` arrives as `DEL`, so the importer stores the slots with a deletion since the last successful poll, and the
release names them. An ordinary deletion in that half second causes the same warning. `TestReleaseNamesASlotWithADeletionAfterTheLastPoll` replaces
the script `release_omits_slot_moved_after_last_poll`, whose adapted copy adds `--follow-primary`.
