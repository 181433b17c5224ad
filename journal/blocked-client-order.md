# The order of blocked clients, and the state of a refused WATCH

## Blocked clients

Valkey serves blocked clients between the push and the next command. Here a push only woke the first
waiter's goroutine, so a pipelined `LPUSH q 1`, `BLPOP q 0` took its own element. Probing Valkey 9.1 showed
that the rule is wider than the report: `LPOP`, `DEL` and `LLEN` after the push also see the element gone.
Reading the code found a second overtake: a client blocked on `a b` heads the queue of `a`, so it also
watched `b` and raced the earlier client of `b`.

| Option | Result |
| --- | --- |
| A new blocking command joins the queue if it is not empty | Not built. It fixes only the reported pair. |
| The pusher runs the waiter's command under the slot's lock | Not built. Exact, but it writes the reply, ticket and memory accounting of a connection that another goroutine owns. |
| Commands yield to a notified waiter of the same key | Not built. A script may use keys that it does not declare. |
| Commands yield to a notified waiter of the same slot | Chosen. Without blocked clients it costs two loads of one counter. |

The check is repeated under the slot's lock, where the push marked the waiter. A waiter that leaves marks its
successor before it clears its own mark. A waiter's goroutine can be stuck in a socket write, so a command
yields for at most 225 ms, half of the hold limit, and then clears the mark. Commands without a slot do not
yield, because they would wait for every queue of the shard.

Keeping a client blocked when its key gets another type had a consequence that I did not expect at first:
a `BZPOPMIN` at the head would starve a `BLPOP` behind it. So there is one queue for each key and type.
Ignoring every `WRONGTYPE` of a retry is wrong too: Valkey returns it for `BLMOVE` to a string, and for
`BLPOP a b` if `a` is a string when `b` gets an element. The error is ignored only while no key has the awaited type.

## WATCH

`WATCH` registered its keys when it ran, but its reply became `MOVED` if the quorum never confirmed it. Clients
send no `UNWATCH` after an error, so the pooled connection answered `CROSSSLOT` to its next transaction.

The first fix (in main's history) waited for the quorum inside `WATCH`. That gives a pipelined `WATCH`, `GET` two
rounds. Now the change is reverted when the reply is settled, and only `MULTI` or another `WATCH` waits for it.
The other stateful commands were already right: `SSUBSCRIBE` waits for its quorum, `EXEC` always discards, and a key
that an unconfirmed read tracked is invalidated by the end of the tenure.

## Cost

64 connections to three in-process replicas, 600 requests each, builds alternated. The machine had 32 cores and a
load average of 60 to 90, so only the direction is reliable. Figures are thousands of requests a second.

| Workload | 94888bb | New |
| --- | --- | --- |
| 32 `LPUSH` and 32 `BLPOP` clients on one key | 11.7, 27.3, 24.5, 37.1, 35.9, 24.8 | 14.2, 21.3, 21.0, 26.7, 24.9, 26.9 |
| Pipelined `WATCH`, `GET`, `UNWATCH`; waiting in `WATCH` | 15.8, 35.9, 34.2 | 20.3, 24.6, 20.7 |
| The same; reverting later | 48.0, 49.9, 38.6 | 38.9, 35.5, 37.5 |

One contended queue loses up to 30%, probably because each element now waits for a switch to the waiter's goroutine.
Running the waiter's command in the pusher would recover that. The remaining gap of `WATCH` was not profiled.
