# A restore of tags with the `--resume` of another time reported success and changed nothing

**Found by** a test on real processes that undid a resumed restore by repeating its command with another `--to-time`.

**How it showed.** The report said that 6,000 keys were restored, and no tag had changed.

**Cause.** Each tag skips a restore ID that it has seen, and the ID did not identify the source.

**Fix.** The ID's high bits identify the backup or the archive and time, and a mismatch is refused. Its low bits give a resumed restore its undo time.

**Test.** `TestResumedRestoreKeepsTheWritesToItsFinishedTags` in `test/archive`.
