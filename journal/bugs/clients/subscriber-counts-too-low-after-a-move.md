# socket.io found no sockets on other servers right after a cutover

**Found by** the test of frameworks. `fetchSockets` waits for as many replies as `PUBSUB NUMSUB` counts, and returned an empty list.

**Cause.** A new leader learns of the subscriptions only when each router polls it, a few milliseconds after a move.

**Fix.** The message log stores the number of filters. Until that many are back, a node has the router repeat a command that counts subscribers.

**Test.** `TestCountsWaitForTheSubscriptionsOfARouterThatFollowsAMove` in `internal/router`.
