# The message of a script was lost without notice when no router forwarded it

**Found by** a reading of the message log. Two tests then showed it.

**Cause.** Only routers forwarded outboxes, and a log dropped its messages after 20 to 40 s in any case.

**Fix.** A log rotates only once slot 0 has confirmed its outbound messages, which the slot's leader requests itself. So an outage of slot 0 no longer disconnects its subscribers after 15 s, and no timer has to survive `SIGUSR2`.

**Cost.** One peer call and one write for each slot with outbound messages and each 20 s. In a long outage of slot 0, a slot with 32 MiB of newer messages refuses further ones.

**Test.** `TestMessageOfAScriptOutlastsItsRouterAndItsLeader`, `TestMessageOfAScriptOutlastsALongOutageOfSlot0`, `TestOutboxIsCongestedOnlyWhileAFullLogAwaitsAConfirmation`.
