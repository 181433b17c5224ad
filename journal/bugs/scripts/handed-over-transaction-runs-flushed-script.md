# A transaction that was open during a router's restart ran a flushed script

**Found by** an independent test of this release's fixes. After `SCRIPT FLUSH` through another router, `MULTI`, `EVALSHA`, `SIGUSR2` and `EXEC` ran the script, and stored it on the shard again.

**Cause.** A router queues `EVALSHA` as `EVAL`, and [tells the shard](flush-misses-other-routers.md) that the body is a copy from its cache. The handover omitted that, so the successor sent the body as a client's own.

**Fix.** The state of a transaction has the digest and age of each copy.

**Cost.** Two optional fields in the handover. A router of 0.5.0 neither sends nor reads them.

**Test.** `TestOpenTransactionRunsNoFlushedScriptAfterAHandover`.
