# A resumed node forwarded the transactions of closed connections

**Found by** an independent test of the stock clients.

**How it showed.** A transaction of redis-py timed out on a paused leader. The application repeated it on the new leader, and then wrote a newer value. The old leader resumed and forwarded the first attempt, which reverted 16 of 16 keys.

**Cause.** Forwarding did not check whether the client had closed the connection.

**Fix.** A node forwards no request with keys, and no write without keys such as `FLUSHALL`, once the client has closed its side. A client that half-closes gets `MOVED` or `UNAVAILABLE`. A client that times out without closing (ioredis's `commandTimeout`), or whose close is lost, cannot be detected. So the guarantee keeps its exception, and the manual no longer calls the retry of an idempotent write safe.

**Test.** `TestWriteOfAClosedConnectionIsNotForwarded`.
`timed_out_write_reverts_newer_one` shows the exception with a paused router.
