# `SIGUSR2` handed all connections to a router without `--user` that had reached another cluster

**Found by** an independent test of the clients, on real processes.

**Cause.** The new process took `NOAUTH` for readiness, and that reply names no cluster.

**Fix.** It borrows accepted credentials from the old process, and authenticates with them before it takes the ports.

**Cost.** The other cluster sees that one password, unless TLS refuses it. A router that has had no valid user, or is of 0.5.0, hands over without the check.

**Test.** `TestRouterWithoutAUserHandsOverOnlyWithinItsCluster`.
