# A busy channel made a router lose the messages of other channels

All channels of a stream shared one queue of 32 MiB, and a message that did not fit was dropped without any notice.

A router that was paused for 0.2 s beside a channel with 60 MB delivered 422 of 600 messages of a quiet one. Now a channel may queue only as much as remains for the others,
and a dropped message ends that channel's subscriptions with an error, on which the router disconnects their clients as a node does.

The [message log](../../routed-channels.md) has since replaced that queue, except for pushed subscriptions. `TestRouterThatIsBehindLosesOnlyTheMessagesOfItsBusyChannel` in `internal/server` keeps the property.
