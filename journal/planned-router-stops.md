# Planned stops of a router

A stopping router serves open watches for 20 s and tells their clients with `MIGRATING`, and a container's first process becomes an init process so that `SIGUSR2` works there.

## The problem

After `SIGTERM`, a router closed every connection within 3 s. ioredis then reconnected, and committed its transaction without the `WATCH`: a balance of 70 instead of 600.
`SIGUSR2` keeps the watch, but the first process of a container refused it, because its exit kills the successor.

## The grace period

Kubernetes kills a pod after 30 s. The last replies can take 4.8 s, so watches and transactions get 20 s, which leaves 5 s for a `preStop` sleep.

Raising the one limit would not do. A shared connection under load is never between requests, so it would be cut at the limit, inside any short transaction.
After 3 s, a connection therefore closes at the first command that leaves it without a watch or transaction. Only a single watch that lasts for the whole period meets the limit.

## CLIENT MAINT_NOTIFICATIONS

From the sources of go-redis 9.24.1, ioredis 6.2.0 and node-redis 6.4.0:

| Push | go-redis | ioredis | node-redis |
| --- | --- | --- | --- |
| `MOVING` with an endpoint | replaces the connection once it is back in the pool | replaces its configured host for good, and fails a watched transaction. It does not move a subscriber. | replaces its configured host for good, and fails a watched transaction |
| `MOVING` without one | not examined | connects to its configured host after half of the time | asserts in an asynchronous handler, unless its `maintEndpointType` is `none` |
| `MIGRATING` | relaxes its timeouts | relaxes them, and **fails a watched transaction if the connection closes** | relaxes them |

So `MOVING` cannot move TLS connections safely in general. A router does not know the name by which a client has reached it through a balancer, and which its certificate must match.
A wrong endpoint would stay configured, and the form without one can end a node-redis process. It would also gain little: a TLS connection that stays with the old process loses nothing.

`MIGRATING` closes the remaining hole for stock ioredis 6.2, whose `EXEC` then throws `WatchError`. The router accepts the command, and sends only that push.

Not built: a record in the slot that makes unwatched transactions on the keys of a dropped watch conflict. It would cover every library, but would also return null to unrelated transactions, whose callers do not expect it.

### The reproduction of 0.6.0

The script keeps a watch of plain ioredis open until the router has exited, so no grace period can help it. It needs `exec()` to resolve, and it has no handler for a rejection.
After `MIGRATING`, ioredis rejects `exec()` with `WatchError` before it sends anything. Node.js exits, and the script reports a failed set-up, which is no pass.
Without the push, the new connection sends nothing that links it to the old watch. Only the record above could then make `EXEC` return null.

An independent check found the copy that catches the error as strict: it has the same steps and the same check of the balance, fails on 0.6.0 with a balance of 70, and passes now, with its control.

## The first process

`execve` would keep the pid, but would leave no process to continue if the new binary failed, and none for the TLS connections.
Instead the first process runs the router as its child in a process group, forwards signals to that group, and exits when the group is empty.
