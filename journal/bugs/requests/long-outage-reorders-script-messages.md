# An outage of slot 0 of over 20 s reordered the messages of one connection

**Found by** an independent test of the fixes of messages, on real processes.

**Cause.** The [connection's queue](outage-reorders-script-messages.md) dropped a message after 20 s. The message's slot then forwarded it, without regard to other slots.

**Fix.** The 20 s start again while slot 0 has no leader. A slot whose own forwarding has met an outage waits 3 s after its end, so that the routers come first.
Storing each message's predecessor was rejected, because it can form a [cycle](script-message-passes-its-pipeline.md) with the order of the slots.

**Cost.** After an outage, the messages of a dead router are 3 s later. Each round of a slot's own forwarding has one more call.

**What remains.** The order still ends if the router stops during the outage, holds over 65,536 commands, or needs over 3 s for its backlog.

**Test.** `TestMessagesOfOneConnectionKeepTheirOrderThroughALongOutageOfSlot0` (removed in de38e336).
Since 0.7.0 that order is no longer promised across slots.
