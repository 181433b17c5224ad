# The undo of a restore of tags was refused if one had grown too large

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A restore replaced a tag that had grown to 34 MiB, and reported an undo time. That undo was refused for all tags of the file.

**Cause.** The command checked the size of the data that it wrote, and not that of the data that its undo would write.

**Fix.** [The check of the undo](undo-is-not-verified.md) collects the tags and checks their sizes, as the undo will.

**Cost.** Such a restore needs `--allow-inexact-time`, and then reports no undo time. `$TMPDIR` holds both versions of the tags during the check.

**Test.** `TestRestoreOfATagThatIsTooLargeForItsUndoIsRefused` in `test/archive`.
