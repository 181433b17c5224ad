# A client-side cache missed its client's own write

**Found by** an independent test of the stock clients. With node-redis, 610 of 3,000 reads after an acknowledged `SET` returned the previous value.

**Cause.** The invalidation stayed in the mailbox until a later turn, after the reply had been sent.

**Fix.** A tracking connection delivers its mail after each command, into the same output as the reply.

**Test.** `TestInvalidationOfAnOwnWriteFollowsItsReply` in `internal/server`.
