# A forwarded pipeline of slow commands timed out and locked its hash tag

**Found by** an independent test of the stock clients.

**How it showed.** With ioredis's `scaleReads`, 60 `ZINTERCARD` commands of 0.1 s each got `UNKNOWNOUTCOME`, and another client's `INCR` on the tag waited 6.5 s.

**Cause.** A group is one transaction with one timeout, and only its number of commands was limited.

**Fix.** The leader rolls back a group that has run for 225 ms and has commands left, and they run one at a time. That work is done twice. A list of cheap commands was rejected: without `HGETALL` and scripts, a backlog under `WATCH` would reach its limit of rounds much sooner. One command of over 1.8 s still gets `UNKNOWNOUTCOME`.

**Test.** `TestSlowForwardedGroupIsRolledBack` (removed in 95bd76b0).

[A later fix](slow-forwarded-command-times-out.md) covers the single slow command.
