# `SIGUSR2` disconnected subscribers that used over half of a node's watch memory

**Found by** an independent test of the message log, on real processes.

**Cause.** Both routers have a filter for each subscription during a handover, and the leader refused those of the new one.

**Fix.** Adopted topics may take watch memory to twice its limit.

**Cost.** For the length of such a handover, the node refuses new subscriptions and watches.

**Test.** `TestSuccessorAdoptsTheTopicsThatFillTheMemory` in `internal/shard/messageindex`.
