# Connections that never authenticated kept clients from nodes and routers

**Found by** a review of the limits of the client port. A test then showed it.

**Cause.** They counted toward the connection limit for 10 s, and at the limit the new connection was refused.

**Fix.** At the limit, a new connection evicts the oldest unauthenticated one of the host that has the most: at once if that host has more than its share, and otherwise after 2 s. Without that age, the clients of one host would evict each other in a storm of reconnects.

**Cost.** Up to 32 connections above the limit while evicted ones close. A flood from the client's own address, or from more addresses than the limit, still competes with it.

**Test.** `TestUnauthenticatedConnectionsExcludeNoClient`, `TestUnauthenticatedConnectionsYieldToOtherHostsAndThenToAny`.
The expected failure of what remains is `connection_flood_refuses_new_client`.
