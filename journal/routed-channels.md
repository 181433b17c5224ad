# Channels through a router

A message is a write to a log in its slot, and routers read that log with a cursor. All cluster-wide channels live in slot 0.

## The problem

Publishers and subscribers reach a slot's new owner independently, so the first messages there have no subscriber. The first design (up to e90286d8) let each node replay its own last 5 s
to each client's subscription. With a strict check, 7 of 24 schedules failed, and a tester found [four more faults](bugs/requests/routed-subscribers-lose-messages.md).
Pauses were a wrong guess at their cause: without them, 9 of 30 failed.

| To lose no message | Result |
| --- | --- |
| Subscribe at the destination before the cutover | Not built. The cutover waits for routers, and handovers are not covered. |
| Hold publications on the new owner for a while | Not built. It stalls publishers, and guesses the routers' delay. |
| Replay from a node's memory, after a position | Built and removed. A second move loses the messages of the leader in between. |
| Pass that memory on with the slot and with leadership | Not built. It needs a second protocol in each kind of move, and cannot cover a crash. |
| **Store the messages in the slot** | No code in migration or replication, and crashes are covered too. A routed message needed a commit anyway, for its stored result. |

| To deliver them | Result |
| --- | --- |
| Push, with a queue for each stream | Built and removed. It needed its own frames, chunks, limits and fairness. |
| **Long poll** | The log is the queue, and a reply has flow control. A busy router's polls batch by themselves. |

| To number them | Result |
| --- | --- |
| At the commit, like the slot's key count | Not built. Spilled transactions would need a second path. |
| **Under the lock of one hash tag** | The log is an ordinary value. A script that publishes runs twice, to get that lock. |

| `PUBLISH` in a script | Result |
| --- | --- |
| The router republishes a pushed frame | Built and removed. It had no order with the reply or between routers. |
| The script waits until it is the oldest of its pipeline | Not built. A library that pipelines all its scripts would get one for every four commits. |
| The source's leader forwards | Not built. It does not know the order of a pipeline across slots. |
| An outbox in the slot, which routers copy | Built and changed. A user could [forge the copy](bugs/requests/forged-frame-stops-script-messages.md), and a [dead router lost it](bugs/requests/script-message-lost-with-its-router.md). |
| **An outbox, which slot 0 reads at a router's request** | Exactly once and in order, for further round trips that a pipeline shares. |

| Cluster-wide channels | Result |
| --- | --- |
| Each subscription on every shard | 480 calls for one subscription. |
| Hash the channel, with patterns on every shard | It scales, but a pattern loses the order between channels and must follow added shards. |
| **One slot for all** | One order, exact counts, and the mechanism of shard channels. One leader bounds the rate, as one node does in Redis Cluster, where each gets every message. |
| A slot for each publishing router, which every subscribing router follows | Not built. It scales and keeps each publisher's order, but two subscribers can see a channel in different orders, and Centrifuge's offsets need one. |
| Several slots, merged by commit timestamp | Not built. Each message waits for all slots' closed timestamps, so any shard's failover stalls every channel. |

So one shard still carries all cluster-wide channels: no way to divide them kept the order that a standalone client expects.

## What it costs

These figures are from an earlier build of this design, without the path for older releases below.
`valkey-benchmark` with 100-byte messages on one router, and four subscribers on another; two shards on tmpfs. Three alternating runs on 16 cores of a busy machine. Every message arrived.

| | First design | Message log | Valkey, standalone |
| --- | --- | --- | --- |
| `PUBLISH` a second, 50 connections with 16 in flight | 69,000 to 109,000 | 48,000 to 67,000 | 85,000 to 198,000 |
| The same in scripts on random slots | 40,000 to 56,000 | 15,000 to 16,000 | 54,000 to 83,000 |
| Median of one `PUBLISH` | 0.23 to 0.40 ms | 0.37 to 0.52 ms | 0.06 to 0.08 ms |
| Median of one script | 0.50 to 0.62 ms | 1.4 to 1.7 ms | 0.06 to 0.09 ms |

The first design answered a script before it forwarded the message. The scripts also created the log of most slots. Nothing was tuned; a reply that carries its outbound messages would save a round trip.

## Beside release 0.5.0

Shards switch to version 6 one at a time, and routers of 0.5.0 stay in service, so the first design remains for them.

| Problem | Choice | Not chosen |
| --- | --- | --- |
| Which kind a subscription is | The router polls, and uses a pushed call if the node lacks that mode. | A version in the shard's state: a new router does not know it at its first `SUBSCRIBE`. |
| A pushed subscription after the switch | It stays pushed. | Converting it: the two kinds of position have no common point. Closing it: an upgrade would lose messages. |
| An outbox while slot 0 is older | The router claims the messages at their slot, and then stops asking for outboxes. | Publishing without a claim: slot 0 would forward them again after its switch. |

With the check of gaps on, 1,000 schedules of "routed messages" and 300 of "cluster channels" passed. The seeds that failed on the first design were not traced further.
