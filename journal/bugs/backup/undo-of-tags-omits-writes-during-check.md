# The undo of a restore of tags omitted the writes during its check

**Found by** an independent test of [the check of the undo](undo-is-not-verified.md), which had caused it. No release has it.

**How it showed.** A client incremented a key while its tag was restored. The undo exited with 0 and lacked 26 to 54 acknowledged writes without any fault, and 514 to 1,078 after an archive outage of 3 s.

**Cause.** The undo time follows the last timestamp that the command has seen. The check waits for the archive and reads it, and nothing read the shards' clocks afterwards. Slots read them again at their fences.

**Fix.** A restore of tags inspects its shards again after the check. If the archive lacks the undo time after the tags are written, the command used to report the start of its check without a word.
It now reports no undo time, and a warning (`undo_warning` in JSON) with both times.

**Cost.** One more request to each selected shard.

**What remains.** If a gap begins during a restore of tags, only the start of the check is restorable, which omits the same writes. Tags have no fence under which the command could wait.

**Test.** `TestUndoOfTagsIncludesTheWritesDuringItsCheck` and `TestWarningAfterAnOutageDuringARestoreOfTagsNamesTheCompleteUndo` in `test/archive`.
