# A tag with too many keys passed the dry run, and stopped a restore halfway

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** One of two listed tags had grown to 260,000 keys. `--dry-run` passed, and the restore failed after it had changed the other tag.

**Cause.** Only the transaction that writes a tag, or its trial in a dry run, counted the present keys. A dry run skips that trial for a large tag.

**Fix.** The inspection of each tag before the first write counts them.

**Cost.** One more scan of each tag's keys. A leader of 0.5.0 still refuses late.

**Test.** `TestTagWithTooManyKeysIsRefusedBeforeAnyChange` in `test/archive`.
