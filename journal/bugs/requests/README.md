# Bugs of connections and the request path

Common causes:

- Work or memory bypassed the scheduler or the meter.
- One shared resource, such as the memory lease, let a slow request delay unrelated ones.
- A starting or isolated node answered from state that it did not have yet.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [node-redis's cached reads from followers reloaded the map without end](cached-follower-reads-loop.md)
- [A client-side cache missed its client's own write](cached-read-misses-own-write.md)
- [Writes to a key with a channel's name delayed messages by seconds](channel-named-like-key.md)
- [A read-only user could hang a leader with a channel pattern](channel-pattern-hangs-leader.md)
- [After a flush, a cleanup could drop the parts of a running multi-entry write](cleanup-may-drop-running-write.md)
- [Thousands of TLS handshakes at a round trip of 150 ms delayed new connections by 2 to 3 s](distant-tls-handshakes-queue.md)
- [A read of a hash with expired fields crashed a follower](follower-read-runs-write-path.md)
- [`PTTL` on a follower exceeded the TTL that any write had set](follower-ttl-too-high.md)
- [`PTTL` on a follower was too low after a stall of the leader](follower-ttl-too-low.md)
- [A half-open link to the leader stopped a follower's reads](half-open-link-stops-follower-reads.md)
- [A timeout of the TLS handshake counted as an unknown outcome](handshake-timeout-is-unknown-outcome.md)
- [Idle TLS connections took twice `--memory`](idle-tls-connection-memory.md)
- [A follower that was cut off refused reads without end](isolated-follower-refuses-reads.md)
- [A burst of `INFO` made a leader refuse writes](keyless-burst-refuses-writes.md)
- [KEYS and stream reads stalled PING for seconds](keyless-class-stalls-ping.md)
- [A transaction within the limit of 64 MB got `OOM` at the default memory](largest-transaction-exceeds-default-memory.md)
- [A request that arrived during the last paced poll waited for the next arrival](last-paced-poll-loses-event.md)
- [After a failover, subscribers on the new leader received each message twice](leader-relays-messages-to-itself.md)
- [After a leader's restart, reads of node-redis with useReplicas kept failing](leader-stop-breaks-replica-client.md)
- [Keys with names of megabytes take a node beyond `--memory` (open)](long-key-names-exceed-memory.md)
- [A channel's messages arrived out of order](messages-out-of-order.md)
- [With thousands of connections and too little CPU time, refusals come later than 500 ms (open)](overload-delays-replies.md)
- [node-redis lost its subscriptions when an overloaded slot moved](overload-drops-subscription.md)
- [Requests without a key waited for as long as an overload of many slots lasted](overload-stalls-keyless-requests.md)
- [With ioredis's scaleReads, a pipeline is reordered when its leader stops (open)](read-overtakes-write-at-leader-stop.md)
- [A steady reader was disconnected although nothing was overwritten](reader-disconnected-without-overwrites.md)
- [Refusals of overloaded slots kept all other requests from running](refusals-starve-other-requests.md)
- [A rejected large command kept its memory claim](rejected-command-keeps-claim.md)
- [Relayed calls used up the open files of a node or the peer port of its leader](relayed-calls-have-no-bound.md)
- [Failing writes under `pcall` kept unmetered copies of a script's effects](rollbacks-retain-buffers.md)
- [A routed message preceded its write, or was lost at a cutover](routed-messages-early-or-lost.md)
- [The timeouts of a routed pipeline added up, and go-redis resent it](routed-pipeline-timeouts-add-up.md)
- [The pusher's next command overtook a pop that was blocked on a router](routed-pop-is-overtaken.md)
- [A router failed requests that their shard could serve](router-fails-with-a-serving-shard.md)
- [A router's restart reordered its blocked clients](router-restart-reorders-blocked-clients.md)
- [If short scripts overload many slots, accepted requests take seconds (open)](short-scripts-wait-for-seconds.md)
- [Commands of over 10 ms starved beside 1,000 concurrent `SCAN`s](short-work-starves-long-work.md)
- [A slow follower held each read of a pipeline in turn](slow-follower-holds-each-read.md)
- [Large transactions refused each other if one took over 2 s](slow-transaction-loses-lease.md)
- [After a handover for a stalled disk, the former leader invalidated and redirected nothing (partly fixed)](stalled-former-leader-is-silent.md)
- [Stalled large TLS handshakes excluded other large ones until the authentication timeout](stalled-large-tls-handshakes.md)
- [A slow subscriber missed messages without a sunsubscribe](stalled-subscriber-misses-messages.md)
- [Each stalled upload delayed all large requests by 2 s](stalled-uploads-delay-large-requests.md)
- [A starting node served an empty slot map](starting-node-serves-empty-map.md)
- [A planned stop dropped the replies of committed commands](stop-truncates-reply.md)
- [A streamed reply outlived its replica](stream-outlives-replica.md)
- [A large element late in a streamed reply was not charged to client memory](streamed-element-is-not-charged.md)
- [While refusals were due, the scheduler added workers without a limit, and none ran a request](surplus-workers-only-refuse.md)
- [Unauthenticated TLS handshakes took four times --memory](tls-handshake-memory.md)
- [CLIENT TRACKING missed the keys that a script read](tracking-misses-script-reads.md)
- [`unavailable_replies_total` missed the replies of a fenced slot](unavailable-replies-are-not-counted.md)
- [Replies of server commands were not charged to client memory](unmetered-server-commands.md)
- [Requests that waited filled a class of the scheduler, and stalled unrelated ones](waits-fill-a-scheduler-class.md)
- [Requests that waited for a multi-entry write could starve](writers-starve-behind-large-writes.md)
