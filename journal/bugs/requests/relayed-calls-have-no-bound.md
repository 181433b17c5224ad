# Relayed calls used up the open files of a node or the peer port of its leader

**Found by** an independent test of the limits. With paused controllers, 2,000 clients that polled `CLUSTER GETSLOTMIGRATIONS` ended a node. A burst of `SCRIPT LOAD` on a follower got `UNKNOWNOUTCOME`.

**Cause.** Each concurrent call dialled its own connections.

**Fix.** Reports, other calls of the controllers, and commands without keys each have 32 permits. That alone still exhausted the files, because `net/http` continues the dials of a cancelled request. So a call that times out keeps its permit for the dial timeout.

**Test.** `TestPolledReportsAreBoundedAndExcludeNoOperator` and `TestRelayedCommandsWithoutKeysAreBounded` in `internal/server`.
