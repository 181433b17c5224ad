# A paused follower failed an import of scripts

**Found by** an independent test of the operator's tools.

**How it showed.** `import files` failed after `--stall-timeout`, while the shard served writes.

**Cause.** Each script started at a random node, and that attempt had the whole timeout.

**Fix.** Scripts use the router of all other requests.

**Test.** `TestFileImportLoadsScriptsOnEveryShard/silent_follower`.
