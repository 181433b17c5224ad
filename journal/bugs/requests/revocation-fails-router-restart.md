# The reload that revoked a user made a router's restart fail

**Found by** an independent test of the fixes of messages, on real processes. Release 0.5.0 did not have it.

**Cause.** A router without `--user` lent only its latest user to the new process, which took `WRONGPASS` for a sign of another cluster.

**Fix.** It lends all accepted users, and the new process tries them until one succeeds.

**Remains.** If the reload revokes every user of the router, that restart fails and the next one works. An attempt let the old process confirm the revocation and then skip the comparison. It handed over to another cluster, whose seed had rejected the old process too.

**Test.** `TestRouterWithoutAUserHandsOverAfterARevocation`. The expected failure `revocation_of_all_users_fails_router_restart` shows what remains.
