# Copies of a script's body exceeded a router's memory

**Found by** an independent test. 2,000 `EVALSHA` during a failover took a router with a budget of 64 MiB to 1 GiB.

**Cause.** The body was added after the check for memory.

**Fix.** A large body is not added while half of client memory is in use.

**Cost.** Under that pressure, a shard that lacks the script answers `NOSCRIPT`.

**Test.** `TestCopiesOfAScriptStayWithinClientMemory`.
