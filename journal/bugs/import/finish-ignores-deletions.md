# `--finish` succeeded against a source whose clients kept deleting keys

**Found by:** an independent test of import and export.

**Symptom:** Vouchers that `GETDEL` had redeemed at the source existed at the destination.

**Cause:** Every `DEL`, `UNLINK` and `HDEL` was taken for an expiration.

**Fix:** During `--finish`, the importer reads the expiry time of each deleted key or field at the destination, and counts a write unless it has
passed by the source's clock. That costs one read for each deletion.

**Test:** `TestFinishNoticesWritesAfterTheComparison`.
