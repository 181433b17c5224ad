# `--tags-file` succeeded without restoring misread tags

**Found by** an independent test of upgrades and restores, on real processes.

**How it showed.** Concatenated files, a quoted CSV column, a no-break space and Windows-1252 each left tags unrestored, with exit code 0.

**Cause.** Any bytes are a valid tag, and a tag without keys counted as restored.

**Fix.** Every line may start with a byte order mark. A tag with a quotation mark, a separator, an unprintable character or invalid UTF-8 is refused with its line if it has no keys on either side. The report names all tags that the backup lacks. Refusing those characters outright was rejected, because real tags have them.

**Cost.** One more request for each such tag that the backup lacks.

**Test.** `TestMisreadLineOfATagsFileIsRefused` in `test/archive`.
