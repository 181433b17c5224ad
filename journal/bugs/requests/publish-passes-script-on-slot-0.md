# A pipelined `PUBLISH` passed the message of an earlier script on slot 0

**Found by** an independent test of the clients, on real processes.

**Cause.** Both were in one batch. The script's message waited in the outbox, while the other entered the log at once.

**Fix.** On slot 0, a publication does not join a batch behind a script or transaction.

**Cost.** One more round trip for such a pair.

**Test.** `TestPublicationFollowsTheMessageOfAScriptOnSlot0`.
