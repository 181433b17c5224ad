# A large expiring field or key name stopped an import midway

**Found by** an independent test of imports, on real processes.

**How it showed.** Even with `--skip-unsupported`, up to 796 of 1,000 other keys were not loaded.

**Cause.** `HSET` and `HPEXPIREAT` formed one request with two copies of the name, and no check covered the length of a key.

**Fix.** Both are reported as unsupported before anything is loaded. Sending the expiration separately was tried first, and failed: it alone exceeds the 64 MB of a transaction.

**Cost.** None.

**Test.** `TestNoUnitExceedsTheLimitsOfARequest` in `internal/operator/importer`.
