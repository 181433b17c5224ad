# A large reply doubled the delay of an outage, and go-redis repeated writes

**Found by** an independent test of clients. In an outage of slot 0, the pipeline `GET`, `INCR`, `GET` of 4 MB, `PUBLISH` took 3.6 s. With a `ReadTimeout` of 3 s, go-redis applied the `INCR` four times. Release 0.5.0 has it too.

**Cause.** Each wait for the client restarted the timeouts of the unsent requests, also of a `PUBLISH` that had waited for the timeout of the first command. A wait for memory or for a long command did the same.

**Fix.** After a timeout of its pipeline, any restart gives a request a quarter of the timeout, unless it has more left. The finder's pipeline takes 2.16 s.

**Cost.** A command of over 450 ms on a healthy shard can be refused if it was still unsent when its pipeline had a timeout.

**Test.** `TestLargeReplyDoesNotDoubleTheDelayOfAnOutage` and `TestRuleForDeadlines` (removed in 19d61c25).
