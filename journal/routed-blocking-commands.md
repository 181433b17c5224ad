# Blocking commands through a router

The node pops for a routed client at the push, in the queue of direct clients, under a sequence number in a lane of its own.

## The problem

A wait had no effect, and the router sent the pop after it. So the pusher's next command, or a direct waiter, took the element first. Three of five
blocking scenarios differed from Valkey. The node also had two queues.

## Options

None of the rejected options was built; their costs are computed.

| Option | Result |
| --- | --- |
| Keep the wait without effect, and hold the key until the router's pop arrives | A queue serves one waiter for each round trip, and a paused router stalls the key. |
| Pop on the node, with an ordinary sequence number | An idle `BLPOP 0` holds back the router's lowest unresolved number. At 6,000 writes a second its 65,536 rows are full after 11 s, and the next failover answers `UNKNOWNOUTCOME`. |
| The same, renewed every few seconds | Each renewal leaves a gap in which a push overtakes the waiter, and idle waiters cost traffic. |
| **Pop on the node, with a lane for each concurrent wait** | One row for each lane, no traffic while idle, and no new rule in the table or in `spec/retry.pml`. |

## Costs

A failover or a client's disconnect now commits a fence for each blocked pop. A pop for a router that has died is lost, as for a dead client of Valkey.
A blocked pop whose shard stays unreachable gets `UNKNOWNOUTCOME`, where it got `UNAVAILABLE`.

Two nodes could both pop for a command over several slots, so that one keeps the wait without effect.
