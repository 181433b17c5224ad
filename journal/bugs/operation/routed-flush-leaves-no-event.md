# A flush through a router left no event

Nothing recorded who had sent `FLUSHALL` or `SCRIPT FLUSH`.

**Found by** an independent test of the guards and limits.

**Cause.** Only the handlers of direct connections recorded an action.

**Fix.** A leader records each such routed command with its user and the router's address. Each range of slots has a log line, and equal commands of a user within a minute make one event.

**Cost.** None.

**Test.** `TestRoutedFlushesAreEvents`.
