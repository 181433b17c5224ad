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

## Pops on many slots

100 workers on 36 queues got about 370 errors in 8 s at 100 pushes a second, without any fault. Each worker had its own probe and its own checks for each slot, so the load was the
product of workers and slots. Once a woken worker needed over 50 ms, the node woke the next one too, and the overload sustained itself.

All figures are single runs of that workload, with three shards and a router on four shared cores.

| Step | Errors | Median from push to pop | `EXISTS` on one leader |
| --- | --- | --- | --- |
| Release 0.6.0 | about 370 | | |
| One check and one probe for each run of keys, shared by all pops of a router | 3 to 5 | 34 ms | 29,158 |
| A pass never restarts after a lost race, and a timeout needs no last pass | not recorded | not recorded | 24,191 |
| A probe joins the queue even if its key has an element | 0 | 6 ms | 9,499 |

- The remaining errors after the first step were pops past their timeout, which restarted their last pass whenever another worker won an element.
- The third step ended a cascade. The probe for the next waiter found the element that was meant for the previous one, and woke its waiter at once.
- 1,000 workers then had a median of 21 ms, and 15 workers on 250 keys that alternate between two slots 60 ms, both without an error.

The runs are shared one by one and not as whole key lists, because libraries with weighted queues shuffle the keys of each pop.
The cost is a weaker order: a probe keeps the rank of a departed pop until its replacement is queued, which takes a round trip.
The last pass at the timeout [had to return](bugs/requests/shared-pop-returns-null-beside-elements.md), without its restarts.
