# A routed `SCRIPT EXISTS` reported a script that `EVALSHA` did not find

**Found by** an independent test of the [fix for flushes](flush-misses-other-routers.md), which had caused it. redis-py's pipelines then failed with `NOSCRIPT`.

**Cause.** The router asks one shard whether its copy is current. That shard answered 1 if it had the script itself, from an `EVAL` after the flush.

**Fix.** For a listed copy, the shard answers only by the copy's age.

**Cost.** None.

**Test.** `TestFlushedScriptThatOneShardHasAgainDoesNotExist`.
