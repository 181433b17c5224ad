# A pop over several slots got `WRONGTYPE` at its timeout

**Found by** an independent test of the router, as a lead.

**Cause.** The router's last attempt ran as a new command, which fails on a key that has got another type during the wait.

**Fix.** That error of a last attempt becomes the null reply.

**Cost.** None.

**Test.** `TestPopOverSeveralSlotsTimesOutBesideAValueOfAnotherType`.
