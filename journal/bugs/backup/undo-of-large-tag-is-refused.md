# The undo of a restore of tags was refused if one had grown too large

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A restore replaced a tag that had grown to 34 MiB, and reported an undo time. That undo was refused for all tags of the file.

**Cause.** The command checked the size of the data that it wrote, and not that of the data that its undo would write.

**Fix.** [The check of the undo](undo-is-not-verified.md) collects the tags and checks their sizes, as the undo will.

**Cost.** Such a restore needs `--allow-inexact-time`, and then reports no undo time. `$TMPDIR` holds both versions of the tags during the check.

**What remains.** A later independent test let a tag pass 32 MiB during that check, which takes 0.4 s, or up to 15 s more in an outage of the archive. The reported undo is then refused, and only a restore of the slot returns the data.
That was not attempted. The expected failure is `undo_of_tag_grown_during_check_is_refused`.

**Test.** `TestRestoreOfATagThatIsTooLargeForItsUndoIsRefused` in `test/archive`.
