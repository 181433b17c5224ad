# The ioredis package reported a committed transaction as discarded

**Found by** an independent test of the client packages, once in 60 s of broken connections, with a transaction of 100 KB.

**Cause.** The socket of a resend failed between `MULTI` and `EXEC`, so ioredis put the rest into its offline queue. The package took that for a transaction whose `EXEC` had never been sent.
With `enableOfflineQueue: false`, any write could fail in that way with `Stream isn't writeable`.

**Fix.** The package moves the rest of a resend back to the queue of unanswered commands. If the client itself refuses a write that it has sent before, the error is `UNKNOWNOUTCOME`.

**Test.** The operation `interrupted transaction` of `TestClientPackages` in `test/clients`.
