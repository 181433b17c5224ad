# A short outage of slot 0 reordered the messages of one connection

**Found by** an independent test of the fixes of messages, on real processes. Release 0.5.0 lost them.

**Cause.** Once a reply had left at its deadline, nothing ordered its forwarding with the connection's later messages.

**Fix.** The forwardings of a connection form a queue. A command that would publish directly on slot 0 is refused while an answered command is in that queue.

**Cost.** Those refusals. If the shard of an outbox fails before the forwarding, the later messages of that connection wait for up to 20 s.

**Test.** `TestMessagesOfOneConnectionKeepTheirOrderThroughAnOutageOfSlot0` (removed in de38e336), `TestPublicationDoesNotPassTheDelayedMessageOfAnEarlierScript` (removed in de38e336).
