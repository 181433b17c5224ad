# A backlog of unrelated commands makes ioredis drop a WATCH after a cutover (open)

**Found by** an independent check of the clients. It is the remainder of [a fixed bug](bug-forwarding-waits-for-each-commit.md).

**Cause.** ioredis sends `UNWATCH` to a random node, so a node cannot tell an active watch from an abandoned one. Under a watch older than 2 s, it ends a backlog of over 32 rounds of forwarding with one `UNAVAILABLE` and then `MOVED`.
It also ends 10 s of refusals with `MOVED`. If those errors go to unrelated commands, the transaction runs unwatched.

**Tried.** `ASK` [ended the client's process](bug-ask-ends-ioredis-process.md). Forwarding or refusing the whole backlog failed thousands of commands of clients whose watch was abandoned.
A connection that is held from `WATCH` to `EXEC` is safe.

**Test.** `backlog_drops_watch` in `test/knownbugs`.
