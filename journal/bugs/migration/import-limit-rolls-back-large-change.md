# A large write during a migration rolled it back under an import limit

**Found by** an independent check of [the same fix for the snapshot](import-limit-rolls-back-large-field.md).

**Symptom.** With a limit of 200 KB/s, one `HSET` of 8 MiB failed the migration with "the destination made no progress for 30s".

**Cause.** The source added the limit's delay to the timeout of the acknowledgement, but not to the stall timeout.

**Fix.** It adds the delay of the oldest change in flight to both.

That [hid a failover](../import/import-delay-hides-failover.md), so probes have replaced it.

**Test.** `TestImportLimitMayDelayOneChangeBeyondTheStallTimeout`.
