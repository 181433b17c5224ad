# Bugs of connections and the request path

Common causes:

- Work or memory bypassed the scheduler or the meter.
- One shared resource, such as the memory lease, let a slow request delay unrelated ones.
- A starting or isolated node answered from state that it did not have yet.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [A read-only user could take a node's watch memory to twice its limit](adopted-topics-exceed-memory.md)
- [Pops whose keys alternate between two slots exhaust a node's memory for watches (open)](alternating-keys-exhaust-watch-memory.md)
- [A router did not exit while a client blocked on a shard without a majority](blocked-client-prevents-router-exit.md)
- [After brief link outages, a router refused requests as overload](brief-outage-counts-as-overload.md)
- [A leader's brief pause disabled the relay for the next link failure](brief-pause-disables-relay.md)
- [A cache returned the old value after its client's own script](cache-misses-own-script-write.md)
- [A direct client's cache stayed stale while its own request waited for a stalled disk](cache-stale-behind-stalled-request.md)
- [node-redis's cached reads from followers reloaded the map without end](cached-follower-reads-loop.md)
- [A client-side cache missed its client's own write](cached-read-misses-own-write.md)
- [Writes to a key with a channel's name delayed messages by seconds](channel-named-like-key.md)
- [A read-only user could hang a leader with a channel pattern](channel-pattern-hangs-leader.md)
- [After a flush, a cleanup could drop the parts of a running multi-entry write](cleanup-may-drop-running-write.md)
- [Concurrent `CLIENT LIST` took a node to four times `--memory`](client-list-exceeds-memory.md)
- [SUBSCRIBE, SCRIPT and AUTH ignored --request-timeout](commands-ignore-request-timeout.md)
- [The limit of congested streams made a starved router serve almost nothing](congestion-limit-collapses-starved-router.md)
- [3,000 patterns of 1 KiB stalled the writes of slot 0's leader for seconds](costly-patterns-stall-leader.md)
- [A pop over many slots took a round trip for each](cross-slot-pop-exceeds-deadline.md)
- [A pop over several slots took a later key while an earlier one of the same slot had an element](cross-slot-pop-inverts-priority.md)
- [A pop over several slots took a later key's element first](cross-slot-pop-inverts-slots.md)
- [A pop over several slots got `WRONGTYPE` at its timeout](cross-slot-pop-wrong-type-at-timeout.md)
- [Delivered results of large pops caused UNKNOWNOUTCOME for other clients](delivered-pops-evict-needed-results.md)
- [After one stall, a router refused most writes to a distant shard without end](distant-stream-stays-congested.md)
- [Thousands of TLS handshakes at a round trip of 150 ms delayed new connections by 2 to 3 s](distant-tls-handshakes-queue.md)
- [A connection that preceded a router's first contact had no limits before AUTH](early-connection-escapes-auth-limits.md)
- [EVALSHA got NOSCRIPT on a slot that had moved](evalsha-misses-script-after-move.md)
- [A pipeline continued behind a transaction whose `SCRIPT LOAD` had met an outage](failed-script-load-breaks-pipeline-order.md)
- [A router fenced a write whose reply was arriving](fence-discards-arriving-reply.md)
- [A fenced XREADGROUP created a deleted consumer again](fenced-group-read-creates-consumer.md)
- [Filters that never polled took a leader beyond its memory](filter-matches-exceed-node-memory.md)
- [A router refused the first scan after a bulk load](first-scan-after-load-is-refused.md)
- [A read of a hash with expired fields crashed a follower](follower-read-runs-write-path.md)
- [A follower refused a routed request after 400 ms of a failover](follower-refuses-after-wait-for-leader.md)
- [`PTTL` on a follower exceeded the TTL that any write had set](follower-ttl-too-high.md)
- [`PTTL` on a follower was too low after a stall of the leader](follower-ttl-too-low.md)
- [After a forced recovery, the messages of new scripts were dropped](forced-recovery-drops-script-messages.md)
- [After a forced recovery, a connected subscriber missed later messages or got some twice](forced-recovery-reuses-message-positions.md)
- [A user who may write could stop the messages of a slot's scripts for good](forged-frame-stops-script-messages.md)
- [The forwarding of scripts' messages collapsed under load on a few slots](forwarding-collapses-on-hot-slots.md)
- [With thousands of slot ranges, `FLUSHALL` outlasted every retry](fragmented-map-delays-keyspace-commands.md)
- [Garbage took a router beyond four times its client memory](garbage-exceeds-router-memory.md)
- [A half-open link to the leader stopped a follower's reads](half-open-link-stops-follower-reads.md)
- [After a clock step, a handover changed the timeouts of blocked commands](handover-changes-block-timeout.md)
- [`SIGUSR2` disconnected subscribers that used over half of a node's watch memory](handover-exhausts-subscription-memory.md)
- [A handover lost the router's logical clock](handover-loses-logical-clock.md)
- [A handover sent a queued PUBLISH to the wrong slot](handover-misroutes-queued-publish.md)
- [After `SIGUSR2`, a connection's `PUBLISH` passed the earlier message of its script](handover-reorders-late-script-message.md)
- [A timeout of the TLS handshake counted as an unknown outcome](handshake-timeout-is-unknown-outcome.md)
- [Idle TLS connections took twice `--memory`](idle-tls-connection-memory.md)
- [A follower that was cut off refused reads without end](isolated-follower-refuses-reads.md)
- [A router that reached no node never disconnected its subscribers](isolated-router-keeps-subscribers.md)
- [A burst of `INFO` made a leader refuse writes](keyless-burst-refuses-writes.md)
- [KEYS and stream reads stalled PING for seconds](keyless-class-stalls-ping.md)
- [The message of a script without keys arrived twice](keyless-script-publishes-twice.md)
- [The large reply of a blocking pop was cut off when its node died](large-blocking-pop-is-cut-off.md)
- [A large message held up all later ones of its slot](large-message-blocks-its-slot.md)
- [A large reply doubled the delay of an outage, and go-redis repeated writes](large-reply-doubles-outage.md)
- [An overloaded shard refused no request above 64 KiB, so clients resent them](large-requests-outlast-the-timeout.md)
- [The large result of a destructive read is lost with its leader (open)](large-result-is-lost-with-its-leader.md)
- [After a large request's timeout, a router refused the connection's next request](large-timeout-refuses-next-request.md)
- [Large writes or reads that exceed their link nearly all time out (partly fixed)](large-transfers-starve-each-other.md)
- [A transaction within the limit of 64 MB got `OOM` at the default memory](largest-transaction-exceeds-default-memory.md)
- [A request that arrived during the last paced poll waited for the next arrival](last-paced-poll-loses-event.md)
- [A script's late message kept a router alive for 20 s after `SIGTERM`](late-message-delays-router-stop.md)
- [A new subscriber received an old message, and then a gap](late-message-reaches-new-subscriber.md)
- [A connection's late messages on two slots can change their order (no longer promised)](late-script-messages-lose-their-order.md)
- [After a failover, subscribers on the new leader received each message twice](leader-relays-messages-to-itself.md)
- [After a leader's restart, reads of node-redis with useReplicas kept failing](leader-stop-breaks-replica-client.md)
- [The reply that granted a lock passed the invalidation of an earlier write (partly fixed)](lock-reply-passes-invalidation.md)
- [A router refuses the rest of a long go-redis pipeline after a failover (open)](long-go-redis-pipeline-is-refused.md)
- [Keys with names of megabytes took a node beyond `--memory` (partly fixed)](long-key-names-exceed-memory.md)
- [An outage of slot 0 of over 20 s reordered the messages of one connection](long-outage-reorders-script-messages.md)
- [A long pattern on a shard stream made the leader panic](long-pattern-panics-the-leader.md)
- [Two long replies got the writes of other clients refused on a healthy link](long-replies-refuse-short-ones.md)
- [Commands with many arguments took a router to 25 times its budget](many-arguments-exceed-router-memory.md)
- [A flood of commands with many keys exceeds a router's stated memory (open)](many-keys-exceed-router-memory.md)
- [`SCRIPT LOAD` took over 2 s beside a silent shard, and redis-py resent its pipeline](map-fetch-extends-deadline.md)
- [Under memory pressure, a routed pop of 300 KB lost its result at a failover](memory-pressure-loses-stored-result.md)
- [A channel's messages arrived out of order](messages-out-of-order.md)
- [Starved shards still collapsed, because routers repeated their reads](moved-reads-multiply-overload.md)
- [Long scripts under `ONCE` got every `ONCE` of the shard refused](once-shares-one-script-gate.md)
- [One user could take all relayed streams of a node](one-user-occupies-relayed-streams.md)
- [An outage of slot 0 made go-redis apply a pipeline four times on a healthy shard](outage-of-slot-0-repeats-pipeline.md)
- [An outage pushed a go-redis pipeline past its timeout, and it applied twice](outage-pushes-pipeline-past-timeout.md)
- [One command for a failed shard got a pipeline's commands on a healthy one refused](outage-refuses-pipeline-on-healthy-shard.md)
- [A short outage of slot 0 reordered the messages of one connection](outage-reorders-script-messages.md)
- [One shard's outage stalled a long pipeline again and again](outage-stalls-long-pipeline-repeatedly.md)
- [Messages of scripts were lost without a fault](outbox-drops-unforwarded-messages.md)
- [A busy shard channel delayed a script's message beyond its reply](outbox-scan-outlasts-reply.md)
- [Starved shards and routers collapsed instead of refusing the excess](overload-collapses-starved-shards.md)
- [With thousands of connections and too little CPU time, refusals come later than 500 ms (open)](overload-delays-replies.md)
- [node-redis lost its subscriptions when an overloaded slot moved](overload-drops-subscription.md)
- [Requests without a key waited for as long as an overload of many slots lasted](overload-stalls-keyless-requests.md)
- [A script's message that slot 0 refused lost the later ones of its slot](oversized-script-message-blocks-outbox.md)
- [A pipeline continued behind a transaction or script whose publication was refused](pipeline-passes-refused-publication.md)
- [A pipeline continued behind a write that an earlier leader term had dropped](pipeline-passes-write-of-earlier-term.md)
- [In overload, the waits of one pipeline added up to seconds](pipeline-waits-add-up.md)
- [A router refused most of a pipeline of transactions on one slot](pipelined-transactions-are-refused.md)
- [A poll could hold memory that no budget counted](poll-holds-uncharged-memory.md)
- [A pooled request kept the script of a released frame](pooled-request-keeps-script.md)
- [Pops on several slots took a router beyond four times its client memory](pops-on-several-slots-exceed-router-memory.md)
- [The preload of large reads took all client memory](preload-exhausts-client-memory.md)
- [A direct `SPUBLISH` starved the writes of a moving slot, and failed its move](publications-escape-migration-throttle.md)
- [A PUBLISH behind a failed shard was refused, with the rest of its slot](publish-is-refused-behind-failed-shard.md)
- [A pipelined `PUBLISH` passed the message of an earlier script on slot 0](publish-passes-script-on-slot-0.md)
- [At a cutover or handover, a push passed the blocked clients](push-passes-waits-at-cutover.md)
- [A slow subscriber took a router to 20 times its client memory](queued-message-retains-poll-reply.md)
- [A queue of large replies made clients resend their writes](queued-replies-apply-writes-twice.md)
- [A large read behind a write took all client memory of a router](read-behind-write-takes-router-memory.md)
- [One fence of a read-only user stopped all writes of a router](read-only-user-fences-a-router.md)
- [With ioredis's scaleReads, a pipeline is reordered when its leader stops (open)](read-overtakes-write-at-leader-stop.md)
- [A steady reader was disconnected although nothing was overwritten](reader-disconnected-without-overwrites.md)
- [Refusals of overloaded slots kept all other requests from running](refusals-starve-other-requests.md)
- [64 large transactions or scripts exceeded `--memory` by a third](refused-transactions-keep-their-buffers.md)
- [A rejected large command kept its memory claim](rejected-command-keeps-claim.md)
- [Relayed calls used up the open files of a node or the peer port of its leader](relayed-calls-have-no-bound.md)
- [The removal of a user closed a relayed stream that other users shared](relayed-stream-ends-with-its-opener.md)
- [Idle relayed streams filled a leader's peer port](relayed-streams-exclude-peers.md)
- [Removing one user cut the reply of another](removed-user-closes-a-shared-stream.md)
- [Removing users failed the writes of a remaining user](removed-users-delay-dials.md)
- [One cutover disconnected thousands of subscribers, silenced others, or stalled slot 0](renewal-of-each-subscription-overloads.md)
- [A replaced router kept its old credentials](replaced-router-keeps-old-credentials.md)
- [A replaced router outlived its successor](replaced-router-outlives-its-successor.md)
- [The reply window admitted over 2 s of replies on a slow link](reply-window-ignores-slow-link.md)
- [A router's restart extended the deadline of a blocked pop](restart-extends-deadline-of-blocked-pop.md)
- [A restarted router joined another cluster with all its connections](restarted-router-joins-other-cluster.md)
- [A restore of slot 0 refused `PUBLISH`, and dropped the messages of scripts](restore-of-slot-0-stops-channels.md)
- [After a reconnect, a client never regained thousands of shard channels](resubscription-of-shard-channels-never-ends.md)
- [Results of writes above a router's client memory were lost (partly fixed)](results-above-client-memory-are-lost.md)
- [A blocked pop got WRONGTYPE at a restart or a failover](resumed-pop-gets-wrong-type.md)
- [Retries grew with an outage and kept a shard from electing a leader](retries-grow-with-an-outage.md)
- [The reload that revoked a user made a router's restart fail](revocation-fails-router-restart.md)
- [Failing writes under `pcall` kept unmetered copies of a script's effects](rollbacks-retain-buffers.md)
- [While nodes disagreed about a role, a router closed that user's connections repeatedly](rolling-role-change-closes-connections.md)
- [A routed message preceded its write, or was lost at a cutover](routed-messages-early-or-lost.md)
- [Through a router, a pipeline's commands on different slots run in any order (open)](routed-pipeline-reorders-slots.md)
- [The timeouts of a routed pipeline added up, and go-redis resent it](routed-pipeline-timeouts-add-up.md)
- [The pusher's next command overtook a pop that was blocked on a router](routed-pop-is-overtaken.md)
- [The results of routed writes stayed stored after their keys were deleted](routed-results-outlive-their-keys.md)
- [Subscribers of a router lost messages, or got them out of order](routed-subscribers-lose-messages.md)
- [A routed `WAIT 2` returned 1 at once](routed-wait-counts-majority.md)
- [Routed `WAIT`s beside a dead follower got other commands refused](routed-waits-occupy-keyless-turns.md)
- [A router let a refusal and a delay of 1.52 s through a single fault](router-does-not-hide-two-faults.md)
- [A router failed requests that their shard could serve](router-fails-with-a-serving-shard.md)
- [A router never used a shard again that a map had listed as removed](router-ignores-readopted-shard.md)
- [An open connection to a router kept its old role](router-keeps-a-changed-role.md)
- [A router kept every password that a node had accepted](router-keeps-accepted-passwords.md)
- [A router refused a `WATCH` of 13,000 keys](router-limits-watched-keys.md)
- [A router's restart made `WAIT 2 0` return 1](router-restart-ends-wait.md)
- [A router's restart reordered its blocked clients](router-restart-reorders-blocked-clients.md)
- [With four routers, queued large replies made clients resend their writes](routers-multiply-reply-window.md)
- [Copies of a script's body exceeded a router's memory](script-bodies-exceed-router-memory.md)
- [Copies of a script's body exceeded a transaction's limit](script-bodies-exceed-transaction-limit.md)
- [The garbage of scripts took a node to almost twice `--memory`](script-garbage-exceeds-memory.md)
- [A script of 0.7 s or more can be refused at a failover (open)](script-is-refused-at-a-failover.md)
- [The message of a script was lost without notice when no router forwarded it](script-message-lost-with-its-router.md)
- [Another connection forwards a script's message before the earlier ones of its pipeline (open)](script-message-passes-its-pipeline.md)
- [A router dropped two thirds of the messages of committed scripts](script-messages-dropped-under-load.md)
- [Scripts of two users on one key published out of commit order](script-messages-of-two-users-reordered.md)
- [Sustained publishing from scripts outran slot 0, and lost most messages](script-messages-outrun-slot-0.md)
- [The messages of consecutive scripts arrived out of order](script-messages-reordered.md)
- [The removal of a shard failed the `SCRIPT LOAD` and `WAIT` commands in flight](shard-removal-fails-script-load.md)
- [`DBSIZE`, `KEYS` and `FLUSHALL` added up their waits for several shards](shard-timeouts-add-up.md)
- [Slow subscribers of shared channels took a router to 11 times its client memory](shared-message-outlasts-its-charge.md)
- [A pop on several slots returned null beside a filled list](shared-pop-returns-null-beside-elements.md)
- [An upload that shared its link was answered after 2 s (partly fixed)](shared-upload-extends-deadline.md)
- [A script of under 1 ms extended a router's deadline to 2.6 s](short-script-extends-the-deadline.md)
- [If short scripts overload many slots, accepted requests take seconds](short-scripts-wait-for-seconds.md)
- [Commands of over 10 ms starved beside 1,000 concurrent `SCAN`s](short-work-starves-long-work.md)
- [A slow follower held each read of a pipeline in turn](slow-follower-holds-each-read.md)
- [Relays kept starved shards overloaded after their load had ended](slow-leader-causes-relays.md)
- [A router refuses a slow pipeline on a healthy cluster (open)](slow-pipeline-is-refused.md)
- [A client that read its pipeline slowly lost the message of its script](slow-pipeline-loses-script-message.md)
- [Large transactions refused each other if one took over 2 s](slow-transaction-loses-lease.md)
- [On a slow link, a large write restarted without end](slow-upload-restarts-without-end.md)
- [A router refused a read whose reply the node was still computing](slowly-streamed-read-is-refused.md)
- [After a handover for a stalled disk, the former leader invalidated and redirected nothing (partly fixed)](stalled-former-leader-is-silent.md)
- [Stalled large TLS handshakes excluded other large ones until the authentication timeout](stalled-large-tls-handshakes.md)
- [A request waited for a stalled disk even after a handover (open)](stalled-request-gets-no-reply.md)
- [A slow subscriber missed messages without a sunsubscribe](stalled-subscriber-misses-messages.md)
- [Each stalled upload delayed all large requests by 2 s](stalled-uploads-delay-large-requests.md)
- [A starting node served an empty slot map](starting-node-serves-empty-map.md)
- [A router's planned stop gives a blocking command an error (open)](stop-fails-blocking-command.md)
- [A planned stop dropped the replies of committed commands](stop-truncates-reply.md)
- [A router that stopped gave up the messages of acknowledged scripts](stopping-router-drops-outbox.md)
- [Logins and incomplete frames took a node beyond its memory](stream-input-exceeds-node-memory.md)
- [A streamed reply outlived its replica](stream-outlives-replica.md)
- [A large element late in a streamed reply was not charged to client memory](streamed-element-is-not-charged.md)
- [A `SUBSCRIBE` during a broadcast stopped the router's other clients for seconds](subscribe-in-a-burst-stalls-router.md)
- [While refusals were due, the scheduler added workers without a limit, and none ran a request](surplus-workers-only-refuse.md)
- [A blocking command that timed out left a client-side cache stale](timed-out-pop-leaves-cache-stale.md)
- [Unauthenticated TLS handshakes took four times --memory](tls-handshake-memory.md)
- [CLIENT TRACKING missed the keys that a script read](tracking-misses-script-reads.md)
- [A key that a transaction read beside a write was never invalidated](transaction-read-is-never-invalidated.md)
- [A TLS handshake that sent single bytes kept its permit for 10 s](trickling-tls-handshakes.md)
- [Connections that never authenticated kept clients from nodes and routers](unauthenticated-connections-exclude-clients.md)
- [`unavailable_replies_total` missed the replies of a fenced slot](unavailable-replies-are-not-counted.md)
- [A write that never ran was told that it had taken effect](unexecuted-write-is-reported-as-applied.md)
- [Replies of server commands were not charged to client memory](unmetered-server-commands.md)
- [`UNSUBSCRIBE` discarded messages whose `PUBLISH` had counted the client](unsubscribe-drops-earlier-messages.md)
- [`UNSUBSCRIBE` discarded acknowledged messages if their leader was silent for 200 ms](unsubscribe-drops-messages-of-silent-leader.md)
- [Scripts that waited for one long command stopped `ONCE` on every slot](waiting-scripts-keep-shared-permits.md)
- [One write that timed out behind a large write made its shard refuse requests early](waiting-write-lowers-start-limit.md)
- [Requests that waited filled a class of the scheduler, and stalled unrelated ones](waits-fill-a-scheduler-class.md)
- [A flood of large `WATCH` commands took a router beyond four times its client memory](watch-flood-exceeds-router-memory.md)
- [A write could commit behind a refused read of its pipeline](write-commits-behind-refused-read.md)
- [Requests that waited for a multi-entry write could starve](writers-starve-behind-large-writes.md)
