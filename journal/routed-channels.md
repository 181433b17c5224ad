# Channels through a router

Nodes replay recent messages to a subscription that has moved, and all cluster-wide channels live in slot 0.

## The problem

Publishers and subscribers reach a slot's new owner independently, so the first messages there had no subscriber. The old owner could also end a subscription
before its last message was confirmed. `PUBLISH` did not exist. No rejected option was built, and throughput has not been measured.

| To lose no message | Result |
| --- | --- |
| Subscribe at the destination before the cutover | The cutover waits for routers, and handovers are not covered. |
| Hold publications on the new owner for a while | It stalls publishers, and guesses the routers' delay. |
| Replay by age | A delayed request shifts the window, which loses or repeats messages. |
| **Replay after a position (epoch, term, counter)** | Exact, without a clock. Each message is copied, and a routed one stores its result, even without a subscriber. |

| Cluster-wide channels | Result |
| --- | --- |
| Each subscription on every shard | 480 calls for one subscription. |
| Hash the channel, with patterns on every shard | It scales, but a pattern loses the order between channels and must follow added shards. |
| **One slot for all** | One order, exact counts, and the mechanism of shard channels. One leader bounds the rate, as one node does in Redis Cluster, where each gets every message. |
