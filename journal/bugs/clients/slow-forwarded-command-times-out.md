# A forwarded request of over 1.8 s gets `UNKNOWNOUTCOME` without a fault (open)

**Found by** the developer who fixed [slow groups](slow-forwarded-group.md). It showed with a `ZUNIONSTORE` of 600,000 members in a pipeline of ioredis with `scaleReads`, and with a transaction of redis-py after a handover.

**Cause.** One fixed timeout covers both a silent leader and a slow command.

**Tried, and reverted.** In 511d591b, the node waited up to a minute longer while the called node led the slot and answered pings, and both requests succeeded.
But an independent check found that redis-py with a `socket_timeout` of 2.5 s then timed out and resent the transaction, so an `INCR` applied two or three times instead of once with an error.
With the extension under `WATCH`, redis-py reconnected after its timeout, and a program that continued overwrote a deposit. Both are worse than the error.

**Test.** `slow_command_under_watch_times_out` in `test/knownbugs`.
