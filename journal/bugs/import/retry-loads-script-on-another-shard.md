# A retried `SCRIPT LOAD` reached another shard

**Found by** an independent test of imports, on real processes.

**How it showed.** A leader was cut off for 3 s during `import files`. The command succeeded, and that shard lacked 1 of 100 scripts.

**Cause.** The command has no key, so the node that got the retry stored the script without a redirect.

**Fix.** A read of the slot in the same pipeline proves the owner, and any failure repeats the round.

**Cost.** One more read for each script and shard.

**Test.** `TestScriptIsLoadedOnAShardWhoseFirstAttemptFails` in `internal/operator/importer`.
