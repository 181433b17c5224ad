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
| **An outbox in the slot, which routers forward** | Exactly once and in order, for three further round trips that a pipeline shares. |

| Cluster-wide channels | Result |
| --- | --- |
| Each subscription on every shard | 480 calls for one subscription. |
| Hash the channel, with patterns on every shard | It scales, but a pattern loses the order between channels and must follow added shards. |
| **One slot for all** | One order, exact counts, and the mechanism of shard channels. One leader bounds the rate, as one node does in Redis Cluster, where each gets every message. |
| A slot for each publishing router, which every subscribing router follows | Not built. It scales and keeps each publisher's order, but two subscribers can see a channel in different orders, and Centrifuge's offsets need one. |
| Several slots, merged by commit timestamp | Not built. Each message waits for all slots' closed timestamps, so any shard's failover stalls every channel. |

So one shard still carries all cluster-wide channels: no way to divide them kept the order that a standalone client expects.

## What it costs

`valkey-benchmark` with 100-byte messages on one router, and four subscribers on another; two shards on tmpfs. Three alternating runs on 16 cores of a busy machine. Every message arrived.

| | First design | Message log | Valkey, standalone |
| --- | --- | --- | --- |
| `PUBLISH` a second, 50 connections with 16 in flight | 69,000 to 109,000 | 48,000 to 67,000 | 85,000 to 198,000 |
| The same in scripts on random slots | 40,000 to 56,000 | 15,000 to 16,000 | 54,000 to 83,000 |
| Median of one `PUBLISH` | 0.23 to 0.40 ms | 0.37 to 0.52 ms | 0.06 to 0.08 ms |
| Median of one script | 0.50 to 0.62 ms | 1.4 to 1.7 ms | 0.06 to 0.09 ms |

The first design answered a script before it forwarded the message. The scripts also created the log of most slots. Nothing was tuned; a reply that carries its outbound messages would save a round trip.

## What one slot limits

`go test ./test/routerload -bench Channels -benchtime 1x`: two shards with four processors a node, on tmpfs, at a load average of 180. One run each.

| Subscribing routers | `PUBLISH` a second; CPU of slot 0's leader for each | `SPUBLISH` a second on both shards; CPU of both leaders |
| --- | --- | --- |
| 1 | 61,500; 16 µs | 118,900; 22 µs |
| 8 | 38,600; 27 µs | 84,500; 41 µs |

The leader of slot 0 used one core in both rows, because appends and polls hold the lock of the log. So the limit is about one core: 14 µs a message, and 1.6 µs for each router that gets it.
The other shard's leader was idle. With 200 routers that all get every message, the formula gives 3,000 messages a second; that was not run.

## Keyspace notifications

| Option | Result |
| --- | --- |
| In the slot's message log | Not built. Each write would take the log's lock, and a subscriber would need 16,384 pollers. |
| From the change feed | Not built. It needs an archive, and its closed timestamps add 0.1 s and wait for every shard. |
| **The feed's event records, retained by each replica** | No lock and no stored state. Two shards' events may interleave around a cutover. |

A reader belongs to a connection, not to a router. That makes its rights, its flow control and its handover trivial, and costs one call for each shard and such connection.
