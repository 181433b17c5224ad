# A router's restart extended the deadline of a blocked pop

**Found by** an independent test of the core. 0.5.0 has it too.

**Symptom.** The shard lost its majority while `BLPOP queue 0.5` waited, and the router got `SIGUSR2`. `UNKNOWNOUTCOME` arrived 2.45 s after the pop's timeout.

**Cause.** The cancellation of a wait gave its fence 1.8 s, whatever the wait's deadline and `--request-timeout`.

**Fix.** The fence gets the request timeout, or less if the deadline is earlier, and at least 75 ms like any other. The reply now arrives after 1.81 s.

**Test.** `TestCancelledWaitEndsByItsDeadlineAndTheRequestTimeout`.
