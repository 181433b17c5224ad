# An intact store of 0.2.0 was declared damaged after a kill within an ingestion

**Found by** an independent check of [the fix for a truncated MANIFEST](../backup/truncated-manifest-undoes-unmarked-restore.md), whose regression it was. No release had it.

**How it showed.** The nodes of a shard with one checkpoint were killed as they ingested an imported table, and then upgraded. They discarded their stores and logs, and the shard stayed down in 2 of 3 runs.

**Cause.** Pebble links a table before it writes the MANIFEST, and the check took any later table for a lost record. The replicas ingest at the same moment, so they failed together.

**Fix.** The check passes if the scratch directory has a file, which Pebble removes only after the ingestion. It also passes for a store whose tables begin at the first sequence number, which no restore has written.

A comparison with the peers has since replaced the check.

**Test.** `TestTwoUnverifiedStoresVerifyEachOther`.
