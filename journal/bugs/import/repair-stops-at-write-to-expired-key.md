# `--finish --repair` stopped at a write to a key that had expired at the destination

**Found by** an independent test of the fixes to the importer.

**How it showed.** `--finish` was interrupted while it restored expiry times. The source extended a list and ran `LSET`, which the destination rejected with "no such key".

**Cause.** Only `--skip-unsupported` continued after a rejected command.

**Fix.** Once keys may have expired at the destination, `--finish` reports a rejected command and continues. Its comparison finds the key. `import release` names the key and continues too, so that the later writes to all other keys are applied.

**Test.** `TestRepairCopiesAKeyThatWasWrittenAfterItExpiredAtTheDestination` and `TestReleaseContinuesAfterAWriteToAKeyThatExpiredAtTheDestination`.
