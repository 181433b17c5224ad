# Bugs of client libraries

Common causes:

- A library sends the commands of one pipeline, or `WATCH` and `EXEC`, to different nodes once a redirect has changed its map.
- The server guessed a library's state from timers and traffic, and each guess had a sequence that defeats it.
- A library refreshes its map after some errors only.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [An abandoned watch lets ioredis reorder pipelines at the cutovers of other slots (open)](abandoned-watch-reorders-pipeline.md)
- [After a migration, a leader notice made node-redis commit without its WATCH](announcer-executes-relocated-transaction.md)
- [After a leader notice, a large transaction of node-redis was forwarded without its WATCH](announcer-forwards-unwatched-transaction.md)
- [After an abandoned watch, ASK kept the map of ioredis stale and ended its process](ask-ends-ioredis-process.md)
- [A busy channel made a router lose the messages of other channels](busy-channel-drops-routed-messages.md)
- [A client-side cache stayed stale without a limit behind a paused leader](cache-stale-behind-paused-leader.md)
- [node-redis and redis-py stay on a failed node, and redis-py's WATCH stalls (open)](clients-stay-on-a-failed-node.md)
- [A resumed node forwarded the transactions of closed connections](closed-connection-is-forwarded.md)
- [While one shard was down, ioredis stalled on all others](dead-shard-stalls-ioredis.md)
- [A direct subscriber misses the messages between a cutover and its next subscription (open)](direct-subscriber-misses-messages-at-cutover.md)
- [A transaction that a handover dropped was redirected instead of forwarded](dropped-transaction-not-forwarded.md)
- [A follower's redirect of a read made phpredis drop its WATCH (partly fixed)](follower-redirect-drops-watch.md)
- [A follower redirected a large transaction that read the TTL of a key being written](follower-redirects-large-read-with-ttl.md)
- [`ONCE` with `BLPOP` did not block in a forwarded pipeline](forwarded-once-does-not-block.md)
- [A forwarded pipeline took the element of a blocked client (partly fixed)](forwarded-pipeline-overtakes-blocked-client.md)
- [A forwarded pipeline overtook a blocked stream reader](forwarded-pipeline-overtakes-stream-reader.md)
- [phpredis read a forwarded refusal as a missing key](forwarded-refusal-reads-as-missing.md)
- [A forwarded pipeline of scripts got `UNKNOWNOUTCOME`](forwarded-scripts-exceed-timeout.md)
- [Forwarding one command at a time stalled a busy ioredis client and dropped its WATCH](forwarding-waits-for-each-commit.md)
- [The go-redis package reported an executed write as a failure to connect](go-redis-package-denies-write-after-handshake.md)
- [A cutover made go-redis before 9.22 apply a part of a transaction](go-redis-resends-part-of-transaction.md)
- [go-redis with ReadOnly received no sharded messages](go-redis-subscriber-on-follower.md)
- [A subscriber of go-redis received nothing after a cutover or handover](go-redis-subscriber-silent-after-cutover.md)
- [After a leader's pause, go-redis's Watch returned nil without running its callback](go-redis-watch-skipped-after-pause.md)
- [After a leader's restart, go-redis's Watch returned nil without running its callback (partly fixed)](go-redis-watch-skips-callback.md)
- [A router dropped the requests of a half-closed connection](half-closed-connection-gets-no-replies.md)
- [An ioredis subscriber received nothing after its shard had lost the quorum](ioredis-drops-refused-subscription.md)
- [The ioredis package reported a committed transaction as discarded](ioredis-package-denies-interrupted-resend.md)
- [ioredis reordered a pipeline after a leader was killed (partly fixed)](ioredis-reorders-pipeline-after-kill.md)
- [ioredis sends ONCE to a random shard unless its key is named (open)](ioredis-sends-once-to-random-shard.md)
- [ioredis subscribers received nothing after a migration](ioredis-subscriber-reads-stale-map.md)
- [A follower that was cut off still refused the reads of valkey-go](isolated-follower-refuses-valkey-go.md)
- [Large writes got `MOVED` to the same node while a cutover waited for a long command](large-writes-redirected-to-self.md)
- [The notice of a new leader broke node-redis with useReplicas](leader-notice-breaks-replica-reads.md)
- [The notice of a new leader made node-redis commit without its WATCH](leader-notice-drops-watch.md)
- [After a leader notice, node-redis ran KEYS and FLUSHALL on another shard](leader-notice-relocates-shard-commands.md)
- [A leader without a quorum answered MOVED to itself](leader-without-quorum-redirects-to-itself.md)
- [After a lost quorum, a subscriber of node-redis received nothing more](lost-quorum-drops-node-redis-subscription.md)
- [With ioredis's `scaleReads`, a pipeline that wrote and read one key failed without any fault (open)](mixed-pipeline-of-ioredis-fails.md)
- [With ioredis's scaleReads, a long pipeline of reads and writes timed out](mixed-pipeline-times-out-on-follower.md)
- [node-redis fails commands with `Disconnects client` at a handover (open)](node-redis-fails-commands-at-handover.md)
- [With useReplicas, commands of node-redis stayed pending forever after a leader's planned stop (partly open)](node-redis-hangs-after-leader-stop.md)
- [node-redis resent a redirected transaction after the write that followed it (open)](node-redis-resends-transaction-last.md)
- [A script ran twice when the resend of its request got NOSCRIPT](noscript-repeats-request.md)
- [One redirect stopped the forwarding of a slot's transactions for good](old-redirect-stops-forwarding.md)
- [A router of 0.6.0 denied a resent write, with an error that named no cause](old-router-denies-resent-request.md)
- [After one MOVED, a slot's owner redirected a busy connection to itself without end](owner-redirects-busy-connection.md)
- [A pipeline that pauses can continue after a write that the throttle has refused (open)](paused-pipeline-overtakes-throttled-write.md)
- [With persistent connections and a password, phpredis read a refusal as a missing key](persistent-phpredis-reads-refusal-as-missing.md)
- [`RedisCluster::exec()` of phpredis returned a true value for a rollback](phpredis-cluster-misses-rollback.md)
- [phpredis waited for its read timeout after an error reply to EXEC](phpredis-hangs-after-exec-error.md)
- [phpredis took an unknown outcome for a conflict, hung after a pipeline, and returned the reply of another command](phpredis-misreads-exec-errors.md)
- [Every `ONCE` of phpredis fails after a cutover (open)](phpredis-once-fails-after-cutover.md)
- [phpredis read UNAVAILABLE as a missing key](phpredis-reads-refusal-as-missing-key.md)
- [phpredis read a refused pop as an empty list, and a refused SETNX as an existing key (partly fixed)](phpredis-reads-refused-write-as-result.md)
- [phpredis returned false for a refused plain write](phpredis-returns-false-for-refused-write.md)
- [With reads from followers, phpredis committed without its WATCH after an earlier handover (partly fixed)](phpredis-watches-on-new-leader.md)
- [With ioredis's scaleReads, a pipeline's read overtook its write](pipeline-read-overtakes-write.md)
- [The commands of one pipeline could be redirected to two nodes](pipeline-redirected-to-two-nodes.md)
- [`RedisCluster::exec()` returned a true value for a rollback on a pooled connection](pooled-phpredis-cluster-misses-rollback.md)
- [A write that waited to be forwarded overwrote a later write of its client](queued-forward-outlives-its-client.md)
- [With ioredis's scaleReads, a write overtook a read behind another pipeline's transaction](read-behind-redirected-transaction.md)
- [With ioredis's scaleReads, a read overtook a write in a long pipeline (partly fixed)](read-overtakes-write-in-long-pipeline.md)
- [A redirect under WATCH made clients run EXEC unwatched](redirect-drops-watch.md)
- [Other shards redirected to the leader on a failed machine for seconds](redirect-to-failed-machine.md)
- [redis-py's client-side cache refused every connection](redis-py-cache-refuses-version.md)
- [The manual's WATCH recipe for redis-py committed without its WATCH](redis-py-closes-watching-pipeline.md)
- [redis-py's `flushall()` kept failing after a migration](redis-py-flushall-keeps-failing.md)
- [Threads that share a RedisCluster reorder a pipeline at a cutover (open)](redis-py-threads-reorder-pipeline.md)
- [The transactions of redis-py stay on a paused leader (open)](redis-py-transactions-stay-on-paused-leader.md)
- [After one refused transaction, ioredis got NOSCRIPT for good](refusal-breaks-ioredis-scripts.md)
- [A subscriber that reconnected during an outage never got a message again](refused-resubscription-silences-subscriber.md)
- [After a refused WATCH, a pooled connection of redis-py got no MOVED for that slot](refused-watch-stops-redirects.md)
- [A relocated transaction of node-redis ended or used another transaction's WATCH](relocated-exec-ends-another-watch.md)
- [Another transaction used up the guard against a relocated one of node-redis](relocated-transaction-passes-guard.md)
- [With reads from followers, redis-py and valkey-go reorder a pipeline without any fault (open)](replica-reads-reorder-pipeline.md)
- [valkey-go followed `MOVED` between two replicas without end](replicas-redirect-reads-to-each-other.md)
- [A restarted announcer let node-redis commit without its WATCH](restarted-announcer-forgets-imports.md)
- [One rollback caused lasting NOSCRIPT errors with ioredis](rollback-breaks-ioredis-scripts.md)
- [A router did not track the undeclared keys of a script](routed-script-reads-untracked.md)
- [Removing a shard crashed a node that forwarded a pipeline](shard-removal-crashes-forwarding-node.md)
- [Blocked pops behind a router returned null beside a filled list](silent-routers-stall-blocked-pops.md)
- [A forwarded request of over 1.8 s gets `UNKNOWNOUTCOME` without a fault (open)](slow-forwarded-command-times-out.md)
- [A forwarded pipeline of slow commands timed out and locked its hash tag](slow-forwarded-group.md)
- [One slow request suspended the forwarding of all clients](slow-request-suspends-forwarding.md)
- [A former leader redirected its clients to itself while it started](starting-leader-redirects-to-itself.md)
- [A planned stop discarded the replies of forwarded commands](stop-drops-forwarded-replies.md)
- [A planned stop answered forwarded transactions with UNKNOWNOUTCOME](stop-fails-forwarded-transactions.md)
- [A busy ioredis applied a write twice at a planned stop](stop-resets-busy-ioredis.md)
- [socket.io found no sockets on other servers right after a cutover](subscriber-counts-too-low-after-a-move.md)
- [Counts of subscribers were wrong while a router was replaced](subscriber-counts-wrong-in-a-handover.md)
- [With TLS, a follower redirected 64 KiB of reads after one had timed out](tls-follower-keeps-redirecting.md)
- [With ioredis's scaleReads, a transaction behind a write in a pipeline failed (partly fixed)](transaction-after-forwarded-write-fails.md)
- [A transaction with SPUBLISH was not forwarded](transaction-with-spublish-not-forwarded.md)
- [phpredis 5.3.7 crashes at its second redirect to a new leader (open)](two-redirects-crash-phpredis.md)
- [With ioredis's scaleReads, DEL overtook the GET before it](write-overtakes-read-in-pipeline.md)
