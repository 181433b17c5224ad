# `KEYS` of one tag returned a part of its keys at a cutover

**Found by** an independent test of commands that cover a shard.

**How it showed.** `KEYS {tag}*` returned 65 of 200 matching keys without an error, in 4 of 6 cutovers.

**Cause.** It reads pages of 1,024 keys, and a page of a slot that has left is empty.

**Fix.** It fails with `UNAVAILABLE` if the shard has lost the tag's slot meanwhile.

**Test.** `TestKeysOfOneTagFailsIfItsSlotMovesMeanwhile`.
