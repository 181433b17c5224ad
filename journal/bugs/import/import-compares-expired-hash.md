# A repeated `--finish` reported hashes whose fields had all expired as differences

**Found by:** an independent test of the fixes to import and export.

**Symptom:** After an interrupted `--finish`, two repetitions against a paused Valkey 9 failed with 181 and 249 differences: "type hash at the source and none at the destination".

**Cause:** Since 5e064c0, each repetition compares again. With restored expiry times, the destination deletes such a hash, while the paused source still answers `TYPE` with `hash` and `PEXPIRETIME` with -1.

**Fix:** Before it reports a hash that only one side has, the comparison checks that it has an unexpired field. That costs two further requests for each missing hash.

**Test:** `TestFinishIgnoresASourceHashWhoseFieldsHaveAllExpired`.
