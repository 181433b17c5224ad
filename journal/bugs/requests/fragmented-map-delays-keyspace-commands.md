# With thousands of slot ranges, `FLUSHALL` outlasted every retry

**Found by** an independent test with stock clients.

**Cause.** The router made one call after another for each range of consecutive slots, with a commit for `FLUSHALL`.

**Fix.** After each call it passes half of the remaining slots to a concurrent one. That needs no current map.

**Cost.** Up to twice the calls. `KEYS` returns the slots in any order. `SCAN` still needs a call of the client for each range.

**Test.** `TestKeyspaceCommandsCoverAFragmentedMapWithinTheRequestTimeout`.
