# The messages of consecutive scripts arrived out of order

**Found by** an independent test of the client libraries, after a large message or a handover.

**Cause.** A message's frame was not ordered with its reply, which passed it or came from the next leader.

**Fix.** The reply waits until its messages are in slot 0, and a slot's messages are forwarded in the order of its log. A script on slot 0 uses an outbox too, or it would pass the earlier scripts of its pipeline.

**Cost.** See [the outbox](script-messages-dropped-under-load.md).

**Test.** `TestMessagesOfOnePipelineKeepTheirOrderInEveryForm` (removed in de38e336) in `internal/router`, and the simulation's profile "cluster channels".
