# Two orders of blocked clients that a node cannot keep

Valkey serves a blocked client before any command that follows the push. In two cases that needs the client's router, so it would make a key wait for a process that may have died. No element is lost or repeated in either.

**A pop over several slots.** C waits on `a` and `b`, whose shards cannot reach each other or C's router. One client sends `RPUSH a x` and `LPOP a`, another `RPUSH b y` and `LPOP b`. Each shard sees the same as in a run with only its own push, where `LPOP` must return null because C has the element. If both answer so, C has popped twice, and one element is lost. So a shard must either answer with the element, or not answer until it has heard from another process. slotkv does the former, because a shard serves without the others.
A hold of the key for up to 50 ms would give Valkey's order while the router is healthy. It was not built: every command on a queue with such workers would wait a round trip after each push, and two pops that hold each other's keys would wait for the timeout.

**A push that does not pass the waits' router, after a failover or cutover.** The new leader's log is the same whether or not a paused router has a blocked client, because a wait commits nothing. With replicated waits it could pop for them, but each `BLPOP` that blocks would then cost two commits, and a dead router's waits would take elements that nobody receives, until a lease ends. The router [orders its own writes](bugs/requests/push-passes-waits-at-cutover.md).
