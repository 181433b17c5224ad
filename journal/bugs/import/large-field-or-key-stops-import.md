# A large expiring field or key name stopped an import midway

**Found by** an independent test of imports, on real processes.

**How it showed.** Even with `--skip-unsupported`, up to 796 of 1,000 other keys were not loaded.

**Cause.** `HSET` and `HPEXPIREAT` formed one request with two copies of the name, and no check covered the length of a key.

**Fix.** Such an expiration is a request of its own, and a key name above 32 MB is reported as unsupported.

**Cost.** None.

**Test.** `TestNoUnitExceedsTheLimitsOfARequest` in `internal/operator/importer`.
