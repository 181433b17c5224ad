# A connection that preceded a router's first contact had no limits before AUTH

It stayed open without `AUTH`, and held 30 MB of client memory.

**Found by** an independent test of the guards and limits.

**Cause.** A loopback connection gets no timer while the cluster may have no users, and nothing revisited it.

**Fix.** The router wakes its connections when it learns of users, and each then takes the limits and the timer.

**Cost.** None.

**Test.** `TestConnectionThatPrecedesTheFirstContactMustAuthenticate`.
