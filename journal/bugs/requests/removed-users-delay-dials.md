# Removing users failed the writes of a remaining user

After the removal of 100 users who had once connected, a router without `--user` failed writes for up to 10 s.

**Found by** an independent test of the guards and limits.

**Cause.** The router dialed with each formerly accepted password in turn, ahead of that of the waiting call, and each denial raised the backoff.

**Fix.** A dial prefers the accepted credentials of the waiting call, and the denial of accepted credentials resets the backoff.

**Cost.** None.

**Test.** `TestRevokedPrincipalsDoNotDelayTheDialOfAnother`.
