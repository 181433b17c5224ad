# An import that resumed after a failed `--finish` lost keys that the source had extended

**Found by:** an independent test of the fixes to import and export.

**Symptom:** `--finish` was interrupted while it restored expiry times. The source then extended its keys, and the import resumed after their old time and reached zero lag. After the loss of the source, `import release --dir` gave no warning, and 11,688 of 60,000 keys were missing.

**Cause:** 5e064c0 let an import follow the source again after that step. The restored times stayed exact, so the keys expired before their extensions arrived.

**Fix:** The plan records the step before it starts, in the optional field `may_have_expired_keys`. A later run without `--finish` takes new snapshots, and `import release --dir` warns until then. A repeated `--finish` finds such keys by its comparison. A postponed cutover thus costs a fork and a complete load, and the repetition of an interrupted `import release` also warns.

**Test:** `TestKeyThatExpiresAfterAFailedFinishIsReloadedOrReported`.
