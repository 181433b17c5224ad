# Garbage took a router beyond four times its client memory

**Found by** an independent test of the guards and limits.

**Cause.** Unlike a node, a router set no memory limit for the Go runtime. Under a flood, the collector found up to twice the budget live, which includes spare capacity and what was allocated during the collection.
It then let the heap grow by that size and by the 32 MiB of ballast.

**Fix.** The runtime's limit is 2.5 times `--client-memory`, and 160 MiB at least. Each second it rises to a quarter above the live heap if that is more, so many connections do not cause continuous collections.

Peak resident MiB with `--client-memory 64MiB`, in one run each on a busy machine:

| Flood | No limit | 3 times | 2.5 times |
| --- | --- | --- | --- |
| 500 connections that do not read their values of 15 KB | 273 | 239 | 207 |
| The same with 900 KB | 361 | 240 | 209 |
| The same with 5 MB | 251 | 245 | 215 |
| 200 connections that write 1 MB | 303 | 285 | 238 |
| 50 that write 8 MB | 258 | 232 | 219 |
| 8 `MGET` commands with a million keys | 240 | 254 | 217 |

**Cost.** Up to half as many collections more during such a flood. The limit is soft, and connections are not part of the budget.

A [flood of `WATCH` commands](watch-flood-exceeds-router-memory.md) needed a further fix.

**Test.** `internal/router/heap_limit_test.go` checks the limit. No test asserts the peak, which depends on the machine's load.
