# A slow subscriber took a router to 20 times its client memory

**Found by** an independent test of the message log, on real processes.

**Cause.** A queued message was a slice of its poll's reply, so it retained the messages of other channels without a charge.

**Fix.** The poller copies each message once for all its receivers, and charges the channel's name too.

**Cost.** One copy of each message.

**Test.** `TestQueuedMessageIsChargedAndDoesNotRetainItsPoll` (removed in 0c433285) in `internal/router`.
