# The go-redis package reported an executed write as a failure to connect

**Found by** an independent test with TLS. An `INCR` lost its reply, and its resend reached a router with an untrusted certificate, or one without TLS.

**Cause.** The package took every error that it did not know for the server's final reply. So it returned the error of the handshake, which the manual lists as not executed, and an application would have repeated the write.

**Fix.** Only a reply of the server is final. After an unknown outcome, any other error leads to another attempt, and at last to `ErrUnknownOutcome`. The packages for ioredis and redis-py already continued after such a handshake.

**Test.** `TestResendContinuesAfterAFailedHandshake` and `TestFailedHandshakeOfTheLastResendLeavesTheOutcomeUnknown` in `clients/goredis`.
