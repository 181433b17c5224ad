# The undo of a restore is refused if the restored tag has over 250,000 keys

**Found by** an independent test of [the check of the undo](undo-of-large-tag-is-refused.md), on real processes. The bug is older than that check.

**How it showed.** A restore brought back a tag with 252,000 keys and reported an undo time. That undo exited with 1 and changed nothing.

**Cause.** The restore of a tag is one transaction, which deletes at most 250,000 keys, and fewer with little `--memory`. The check of the undo covers the data that it would write, and not the keys that it would delete.

**Still open.** No fix was attempted. The small one would refuse such a restore without `--allow-inexact-time`, and report no undo time with it. That is worse, because today's undo time works once
the tag's keys are deleted, as the refusal advises, and with `--slots`. A full fix needs a deletion of a tag in several transactions, which clients must not see half done.

**Test.** `undo_of_tag_with_many_keys_is_refused` in `test/knownbugs`.
