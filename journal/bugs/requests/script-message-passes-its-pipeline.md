# Another connection forwards a script's message before the earlier ones of its pipeline (open)

**Found by** an independent test of the message log, on real processes.

**Cause.** The scripts of a pipeline commit on their slots in any order, and a publisher forwards all earlier messages of its slot.

**Why no order of delivery fixes it.** One connection pipelines A1 on slot X and A2 on slot Y, and another B1 on Y and B2 on X. X can commit B2 before A1, and Y A2 before B1.
The pipelines require A1 < A2 and B1 < B2, and the slots A2 < B1 and B2 < A1, which is a cycle. The order of a slot has precedence, because scripts number their messages with its keys.

**Not built.** A script that publishes could wait until the earlier messages of its connection are forwarded. That takes three commits for each script, one after another, so a library
that pipelines all its commands on one connection would fall below the 1,000 commands a second from which a router refuses a pipeline.

**Test.** None remains, because 0.7.0 promises the order of messages only within a slot.
