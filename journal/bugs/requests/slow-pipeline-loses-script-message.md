# A client that read its pipeline slowly lost the message of its script

**Found by** an independent test of the message log, on real processes.

**Cause.** The router forwarded a script's message only after all earlier commands of its connection. Those can wait for the client for longer than the outbox keeps the message.

**Fix.** A timer that needs no turn of the connection forwards the message 15 s after the script's result.

**Cost.** Such a message can precede the earlier commands of its pipeline.

**Test.** `TestMessageOfAScriptDoesNotExpireBehindUnreadReplies` in `internal/router`.
