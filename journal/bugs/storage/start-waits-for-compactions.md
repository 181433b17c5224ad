# A node took up to 22 s to start, and logged nothing

**Found by** a test that restarted a large shard.

**How it showed.** A copy of a large shard started in 16 s on one replica and in 0.1 s on the others. A stack dump showed `pebble.Open` waiting.

**Cause.** Pebble starts the due compactions while it opens, and then waits for them. The store paces each at 32 MiB/s.

**Fix.** No compaction is granted until `Open` has returned; the same copy then started in 0.1 s. A start logs its duration. Scanning the log's segments concurrently was tried first, and gained nothing.

**Test.** `TestOpenDoesNotWaitForDueCompactions`.
