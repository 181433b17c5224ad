# How a router finds leaders

A router keeps a stream to every replica of a shard that it uses, and follows the highest term that those streams report.

## Options

| Option | Why not |
| --- | --- |
| Follow the controllers' map | They recorded 8 of about 80 elections while a zone was cut off. |
| Retry elsewhere after a timeout | A short one multiplies the load of a slow leader, and a long one adds to the election. |
| Dial the followers once the leader is silent | 2,000 routers would start their TLS handshakes on the two nodes that are holding an election. |
| Remember the highest term ever seen | A forced recovery can restart a shard's terms. |
| **Pushes on open streams** | Chosen. Reads use those streams anyway. A node holds up to 2,000 of them, and a router 3,000. |

These were reasoned, and only the last was built. Neither count has been run.

## Streams after a partition

The first version set `TCP_USER_TIMEOUT` to 5 s, on the router only. But a follower that is cut off pushes its loss of the leader, and retransmits
that with backoff, while the router has nothing unacknowledged. The measurement dropped the packets of one follower's client port with nftables in a
network namespace, and made it the leader right after the cut. These are the durations of the next write, one run each:

| Version | Cut of 1.5 s | 3.5 s | 7.5 s |
| --- | --- | --- | --- |
| 5 s on the router | 1.24 s | 2.55 s | 5.25 s |
| 2 s on both ends | **15.2 s** | 35 ms | 35 ms |
| That, and repeated pings | 0.60 s | 39 ms | 36 ms |

In the second row the node's kernel had acknowledged the request and the one ping, and then dropped the connection without a packet. Only TCP's
keepalive found that. The same can happen to an idle stream, on which the next leader would be announced, so the followers get pings while a leader is missing.

## Choosing a replica for reads

The lowest latency alone fails for a follower that is rebuilding: it refuses every read at once, and so kept all of them. A refusal now counts as 10 ms,
and sends that read to the leader.
