# A router dropped two thirds of the messages of committed scripts

**Found by** an independent test of the client libraries, with 8,000 messages of 16 KiB from 32 connections.

**Cause.** A script's message returned to its router apart from the reply, into a queue that dropped everything beyond 32 MiB, and each batch that slot 0 refused.

**Fix.** The message commits in the [message log](../../routed-channels.md) of the script's slot. The stored result holds only its position, and the reply waits until the router has forwarded it, which it retries for 20 s. Subscribers are disconnected before an outage of slot 0 has lasted that long.

**Cost.** Three further round trips for a script that publishes, which a pipeline shares. New records and request modes need cluster version 6.

**Test.** `TestOutboxKeepsUnforwardedMessagesBeyondTheRetainedBytes` and `TestMessageOfAScriptWaitsForEarlierCommandsAndOutlastsItsConnection` (removed in de38e336) in `internal/router`.
