# A resumed restore of tags reverted a later restore of slots

**Found by** reading the fix for later restores of tags.

**How it showed.** `restore --tags-file` was interrupted, and a slot with one of its tags was restored. `--resume` then wrote that tag again, and deleted the writes since.

**Cause.** A restore of slots replaces the records that name the last restore of each tag, and its own ID has no time.

**Fix.** A slot's restore record holds the timestamp at which a restore last cleared it. `--resume` skips and names the tags of a slot that was cleared after its first start.

**Cost.** Eight bytes for each restored slot, from cluster version 6. A restore of slots below that version stays unrecognized.

**Test.** `TestResumedRestoreOfTagsKeepsALaterRestoreOfSlots` in `test/archive`.
