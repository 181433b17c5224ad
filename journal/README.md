# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries describe the code of their time;
the [design pages](../docs/design/README.md) describe today's.

## Requests and connections

- [request-path](request-path.md): Reads and writes wait for one kind of batch, which is proposed on demand.
- [connection-loop](connection-loop.md): How sockets are read and replies written, and what TLS costs.
- [scheduler](scheduler.md): One queue and a few workers replace a goroutine for each connection.
- [overload](overload.md): The earlier answer to overload: connections queue before they read.
- [tag-locks](tag-locks.md): Commands lock hash tags instead of slots, and discover their locks as they run.
- [commit-schedule](commit-schedule.md): Batches overlap on a slow network and are paced on a fast one.
- [write-path](write-path.md): Pipelined writes were bound by cache misses.
- [go-scheduler](go-scheduler.md): What the Go scheduler costs in each commit.
- [memory-budget](memory-budget.md): Every request is charged for its memory.
- [large-commands](large-commands.md): A command that builds a large key locks its keys, not its slot.
- [staged-transactions](staged-transactions.md): A large transaction is replicated in parts, so small writes pass it.
- [bounded-work](bounded-work.md): Time limits hold inside commands, and expiry keeps up with writers.
- [long-names](long-names.md): Background work is bounded by bytes, not by counts.
- [blocked-client-order](blocked-client-order.md): Commands yield to a blocked client that has been notified.
- [term-and-scan-faults](term-and-scan-faults.md): Three wrong answers between the socket and the log, and their fixes.
- [idle-node](idle-node.md): An idle node returns its garbage to the system.
- [many-nodes](many-nodes.md): What idle nodes and migrations cost with 720 nodes on one machine.

## Clients

- [failover-of-clients](failover-of-clients.md): How stock clients are led away from a failed leader.
- [forwarded-transactions](forwarded-transactions.md): Transactions of redis-py and phpredis are forwarded instead of redirected.
- [follower-reads](follower-reads.md): Followers serve linearizable reads after one request to the leader.
- [routing-storm](routing-storm.md): Data requests stay fast while 20,000 clients fetch the slot map.
- [resp-client](resp-client.md): All tools share one RESP client.

## Data types and scripts

- [key-layout](key-layout.md): Members are stored under a version of their key, so `DEL` and `RENAME` are O(1).
- [sorted-set-index](sorted-set-index.md): A large sorted set is a paged, counted B+-tree.
- [moving-a-large-sorted-set](moving-a-large-sorted-set.md): A set of 2 GB moves intact under writes, also with a killed leader.
- [sorted-set-runs](sorted-set-runs.md): A scattered load writes sorted runs, which are merged afterwards.
- [streams](streams.md): A stream reuses the tree of the sorted sets.
- [hyperloglog-and-geo](hyperloglog-and-geo.md): Both are views of existing types; how closely they follow Valkey.
- [event-cliffs](event-cliffs.md): Cheaper wakeups of stream readers, partial writes of strings, and commands after a mass expiry.
- [lua-sandbox](lua-sandbox.md): Scripts run on pooled gopher-lua states with limits on time and memory.
- [lua-compiler](lua-compiler.md): slotkv compiles Lua itself, because gopher-lua miscompiles some programs.
- [lua-math-and-length](lua-math-and-length.md): Math functions round once, and `#` follows Lua's table sizes.

## Storage

- [write-back-cache](write-back-cache.md): A write-back cache in front of Pebble checkpoints by ingestion.
- [stored-layout](stored-layout.md): How players of 300 KB are laid out on disk.
- [point-reads](point-reads.md): Lookups read tables directly, without Pebble's iterators or a cache of data blocks.
- [device-reads](device-reads.md): How a command waits for the disk without keeping a processor.
- [logins](logins.md): A hash tag is read as a range once enough of its keys miss the cache.
- [storage-cpu](storage-cpu.md): Where the storage's CPU time goes, and what each change saved.
- [warm-leaders](warm-leaders.md): A new leader loads the keys that clients have read lately.
- [disk-space](disk-space.md): Bulk writes check the free space block by block.
- [store-repair](store-repair.md): A replica with a damaged store keeps its log and its vote.

## Replication

- [raft-core](raft-core.md): The Raft decisions are a step function under seeded simulation.
- [raft-driver](raft-driver.md): Raft is driven without an event loop, and with fewer packets.
- [raft-log](raft-log.md): The log writes atomic batches with direct I/O.
- [raft-recovery](raft-recovery.md): A restarted replica proves that its disk is current.
- [clean-shutdown](clean-shutdown.md): A token left with one peer lets a replica reboot beside a dead machine.
- [fencing](fencing.md): Controllers remember a forced recovery, which fences the old replicas.
- [stolen-cpu-time](stolen-cpu-time.md): When a leader on a shared machine hands over.
- [cluster-version](cluster-version.md): New formats wait for a version in the Raft membership.
- [peer-transport](peer-transport.md): Control calls use HTTP, and data uses raw streams.

## Migration

- [migration-protocol](migration-protocol.md): The source decides, the destination validates, and a simulation checks both.
- [migration-transport](migration-transport.md): Snapshots travel as tables and are paced.
- [bulk-transfer](bulk-transfer.md): Table files are copied unchanged along a chain of replicas.
- [transfer-paths](transfer-paths.md): Two senders use seven paths, so one slow machine does not set the rate.
- [pacing](pacing.md): Transfers run at the rate of the links while commands meet a latency objective.
- [throttle](throttle.md): The throttle charges after a write and waits before the next read.
- [failed-links](failed-links.md): Calls between leaders are relayed around a failed link.
- [script-hold](script-hold.md): Scripts that are loaded near a cutover move with the slots.
- [small-migrations](small-migrations.md): Three wrong guesses at the stall of small migrations.
- [cutover-stall](cutover-stall.md): The traces that found its causes.

## Controllers and rebalancing

- [map-distribution](map-distribution.md): Nodes receive the slot map as a stream of deltas.
- [planner](planner.md): Plans move runs of consecutive slots.
- [automatic-rebalancing](automatic-rebalancing.md): When the automatic mode starts a plan, and why it is off by default.
- [hot-event-plans](hot-event-plans.md): A plan by load uses small migrations, with the greatest relief first.
- [overload-relief](overload-relief.md): The automatic mode relieves an overloaded shard at once.
- [controller-recovery](controller-recovery.md): Controllers rebuild their state from the shards, and a node needs a proof to delete data.

## Operation

- [backup-format](backup-format.md): Shards write their own parts, as chunks that later backups reuse.
- [restore-fence](restore-fence.md): A restore fences its slots with a stored record.
- [import-and-export](import-and-export.md): A marker key in each slot makes an import resumable.
- [import-safety](import-safety.md): The importer acknowledges no write, and refuses a half-moved slot.
- [security-defaults](security-defaults.md): Safe defaults for the peer port, scripts, descriptors and files.
- [operator-health](operator-health.md): Warnings, events, `ok-to-stop` and reloads of credentials.
- [operational-checks](operational-checks.md): Reserved stops, and checks of users, backups and memory limits.
- [slow-requests](slow-requests.md): `SLOWLOG` reports the client's whole wait, by cause.
- [status-page-incidents](status-page-incidents.md): What the status page shows during an incident.

## Testing

- [cluster-simulation](cluster-simulation.md): The unmodified cluster runs deterministically on a patched Go runtime.
- [chaos](chaos.md): Faults are injected into real processes without root privileges.
- [fault-injector](fault-injector.md): Both fault checkers share one injector.
- [flaky-tests](flaky-tests.md): How intermittent failures were found and fixed.
- [promise-check](promise-check.md): An independent check of the guarantees, written from the manual.
- [promise-check-after-redesign](promise-check-after-redesign.md): The check repeated with many tags and data larger than memory.
- [promise-check-of-staging](promise-check-of-staging.md): The check of large and forwarded transactions.
- [promise-check-of-scheduler](promise-check-of-scheduler.md): The check under overload, follower reads and power losses on separate machines.
- [directed-fault-check](directed-fault-check.md): An independent check of the fixes for the faults of 94888bb.
- [check-of-directed-faults](check-of-directed-faults.md): The same for the faults of e6dd6b0.
- [final-check](final-check.md): The check of recorded requests after the fixes of 0.4.0.

## Measurements

- [benchmark-client](benchmark-client.md): The load generator checks every answer in constant memory for each record.
- [full-size-players](full-size-players.md): The workload with players of 300 KB.
- [full-size-capacity](full-size-capacity.md): What limits a shard with those players.
- [full-size-run](full-size-run.md): Sizing and running 240 shards on separate machines.
- [baseline](baseline.md): The figures of the first complete version.
- [final-comparison](final-comparison.md): The comparison of 65da509 with the baseline and the peers.
- [figures-of-0.2.0](figures-of-0.2.0.md): The manual's figures at e6dd6b0, with their conditions.
- [cost-of-fixes](cost-of-fixes.md): 0.4.0 beside 0.3.0.
- [figures-by-commit](figures-by-commit.md): Earlier figures, each with its commit.
- [removed-optimizations](removed-optimizations.md): Optimizations that showed no gain, and where their code is.

## Bugs

One entry for each bug that was found in 0.3.0 or in its fixes. [status-of-bugs](status-of-bugs.md) says which are fixed. [promises-of-0.3.0](promises-of-0.3.0.md) lists what was promised, and [contradictions-of-0.3.0](contradictions-of-0.3.0.md) how its contradictions were settled.

- [An abandoned watch lets ioredis reorder pipelines at the cutovers of other slots (open)](bug-abandoned-watch-reorders-pipeline.md)
- [A watch with many forwarded commands got MOVED, and its transaction ran unwatched](bug-active-watch-counts-as-abandoned.md)
- [Migrations were admitted although their destinations' shared disk could not hold them all](bug-admission-ignores-shared-disk.md)
- [An admitted migration to an idle shard rolled back for lack of disk space](bug-admitted-migration-rolls-back.md)
- [After a migration, a leader notice made node-redis commit without its WATCH](bug-announcer-executes-relocated-transaction.md)
- [After a leader notice, a large transaction of node-redis was forwarded without its WATCH](bug-announcer-forwards-unwatched-transaction.md)
- [The application role could write through the fence of an import](bug-application-role-passes-import-fence.md)
- [A follower with an apply backlog won a failover, and the shard served nothing for 15 s](bug-apply-backlog-delays-failover.md)
- [After an abandoned watch, ASK kept the map of ioredis stale and ended its process](bug-ask-ends-ioredis-process.md)
- [A backlog of unrelated commands made ioredis drop a WATCH after a cutover](bug-backlog-drops-watch.md)
- [Overwritten data stayed during a backup until writes got `OOM`](bug-backup-garbage-refuses-writes.md)
- [An incremental backup broke when the link that named its base moved](bug-base-through-foreign-link.md)
- [A later command took the element of a blocked client after 225 ms](bug-blocked-client-is-overtaken.md)
- [At a cutover, commands with several keys waited for the redirects of all clients blocked on their tag](bug-blocked-clients-delay-cutover.md)
- [Blocked clients got other elements than in Valkey if one request filled several keys](bug-blocked-clients-ignore-push-order.md)
- [An unreadable table caused a busy loop while the store opened](bug-busy-loop-on-unreadable-table.md)
- [Long scripts on one hash tag throttled the expiring writes of the whole shard](bug-busy-tag-throttles-expiring-writes.md)
- [node-redis's cached reads from followers reloaded the map without end](bug-cached-follower-reads-loop.md)
- [A client-side cache missed its client's own write](bug-cached-read-misses-own-write.md)
- [Writes to a key with a channel's name delayed messages by seconds](bug-channel-named-like-key.md)
- [A read-only user could hang a leader with a channel pattern](bug-channel-pattern-hangs-leader.md)
- [After a flush, a cleanup could drop the parts of a running multi-entry write](bug-cleanup-may-drop-running-write.md)
- [The cluster objects of ioredis, redis-py and phpredis drop a WATCH by themselves (open)](bug-clients-drop-watch-by-themselves.md)
- [node-redis and redis-py stay on a failed node, and redis-py's WATCH stalls (open)](bug-clients-stay-on-a-failed-node.md)
- [A resumed node forwarded the transactions of closed connections](bug-closed-connection-is-forwarded.md)
- [A node died of SIGPIPE after the reader of its log had exited](bug-closed-log-pipe.md)
- [A blocked pop took elements for a TLS client that had closed](bug-closed-tls-client-still-pops.md)
- [Any panic of a command ended its node, and the resent command ended the next](bug-command-panic-ends-node.md)
- [The compaction of garbage rolled back a migration that fitted](bug-compaction-fails-admitted-import.md)
- [Concurrent `settings` and `rebalance auto` commands undid each other](bug-concurrent-settings-overwrite-each-other.md)
- [Concurrent `slotkv users` commands lost a revocation](bug-concurrent-users-edits.md)
- [A controller whose directory predates `recover-controllers` exited without naming the remedy](bug-controller-from-before-recovery-exits.md)
- [Copies of the controllers' directories at new addresses disrupted the originals](bug-copied-controllers.md)
- [The automatic mode cancelled a plan that was copying data](bug-copying-plan-cancelled.md)
- [A script that raised the missing result of a yield crashed the node](bug-coroutine-error-crashes-node.md)
- [A replica in a crash loop was never replaced](bug-crash-loop-is-never-repaired.md)
- [A migration rolled back while a long transaction that it had waited for was committing](bug-cutover-attempts-spent-on-long-commit.md)
- [A membership that release 0.1.0 had forgotten was never repaired](bug-damage-from-older-releases.md)
- [`trust-disks` resumed a log that a flipped bit had shortened](bug-damage-passes-for-torn-tail.md)
- [An imported table that was damaged on every replica stopped its shard](bug-damaged-import-is-not-salvaged.md)
- [One flipped bit in a large field hung its hash tag for minutes](bug-damaged-large-block-hangs.md)
- [A flipped bit in the MANIFEST went unnoticed or prevented a salvage](bug-damaged-manifest-passes-for-its-end.md)
- [A replay ingested a damaged staged table again](bug-damaged-staged-table-replayed.md)
- [A new data directory was not synced in its parent](bug-data-directory-entry-not-synced.md)
- [While one shard was down, ioredis stalled on all others](bug-dead-shard-stalls-ioredis.md)
- [A delayed request of `import files` made the next import load nothing](bug-delayed-requests-of-file-import.md)
- [A delayed request of a failed restore reverted later writes, or fenced slots again](bug-delayed-restore-request.md)
- [`trust-disks` resumed a log whose last segment was deleted or emptied](bug-deleted-last-segment-is-trusted.md)
- [Slots stayed unserved if their destination lost its majority in a cutover](bug-destination-lost-after-handoff.md)
- [Without the controllers, `status` omitted a full disk](bug-direct-status-omits-full-disk.md)
- [A node accepted a controller's directory, and the reverse](bug-directory-of-other-kind.md)
- [Under steady writes, a learner over 100 ms from its leader was never promoted](bug-distant-learner-is-never-promoted.md)
- [Thousands of TLS handshakes at a round trip of 150 ms delayed new connections by 2 to 3 s](bug-distant-tls-handshakes-queue.md)
- [A migration looped if each write took the destination over a second](bug-divergence-of-large-writes.md)
- [Two callers could reserve the stop of the same machine](bug-double-stop-reservation.md)
- [`shard drain` exited with 0 for another plan with the same ID](bug-drain-follows-another-plan.md)
- [A drain reported success although the shard kept its slots](bug-drain-without-destination.md)
- [A transaction that a handover dropped was redirected instead of forwarded](bug-dropped-transaction-not-forwarded.md)
- [Redis refused the `DUMP` of a hash that once had a field expiry](bug-dump-of-hash-without-remaining-expiry.md)
- [A dumped or exported stream with a string of 16,378 bytes crashed Redis 7](bug-dumped-stream-crashes-other-servers.md)
- [A second process with a node's peer address made its shard unreachable](bug-duplicate-peer-address.md)
- [A transfer in a leader's first second went to a follower with an apply backlog](bug-early-transfer-to-apply-backlog.md)
- [A shard that was emptied while it exported slots never served them again](bug-emptied-source-never-regains-slots.md)
- [`EXPIRE` with `GT` shortened a `ONCE` token](bug-expire-gt-shortens-token.md)
- [`EXPIRE` on a `ONCE` token had no effect after a migration or failover](bug-expire-ignored-on-token.md)
- [A read after a mass expiry of hash fields blocked its hash tag (partly fixed)](bug-expired-fields-block-tag.md)
- [`export` hung on a full disk](bug-export-hangs-on-full-disk.md)
- [An export during `import files` wrote a corrupt file](bug-export-includes-staged-stream.md)
- [An export whose destination had been removed was never purged](bug-export-never-purged.md)
- [An export that resumed after a forced recovery skipped new writes](bug-export-resumes-after-forced-recovery.md)
- [An export dropped live keys by the clock of the operator's machine](bug-export-uses-local-clock.md)
- [A failed command that had seen many expired keys corrupted the key count of its slot](bug-failed-command-corrupts-key-count.md)
- [A failed fork at the source ended the importer](bug-failed-fork-ends-importer.md)
- [A repeated migration left every map with the former owner](bug-failed-migration-hides-next-owner.md)
- [A plan that ended under a fast clock suspended the automatic mode](bug-fast-clock-suspends-automatic-mode.md)
- [`import files` held several copies of a stream entry with many fields](bug-file-import-holds-stream-entry.md)
- [`import files` held many copies of a large element](bug-file-import-memory-with-large-elements.md)
- [`import files` omitted the scripts of a shard whose lowest slot had moved](bug-file-import-omits-scripts.md)
- [A repeated `import files` skipped a file whose keys had been flushed](bug-file-import-skips-flushed-file.md)
- [A file system that reports no size counted as full](bug-file-system-without-size.md)
- [A repeated `import live --finish` failed while values above 64 KiB expired](bug-finish-fails-on-large-expired-key.md)
- [`--finish` succeeded against a source whose clients kept deleting keys](bug-finish-ignores-deletions.md)
- [`--finish` ignored writes that the source accepted while expiry times were restored](bug-finish-misses-writes-after-comparison.md)
- [A repeated `--finish` succeeded without the source's later writes](bug-finish-trusts-saved-comparison.md)
- [`--finish` succeeded against a standalone primary that had been replaced](bug-finish-with-superseded-primary.md)
- [The test of a new group's first leader failed on a stalled machine](bug-first-peer-test-asserts-speed.md)
- [`FLUSHALL` missed a moved slot without an error if a leader changed between the calls (partly fixed)](bug-flushall-forgotten-after-failover.md)
- [`FLUSHALL` succeeded on both shards between `Handoff` and `Activate`, and the slot kept its keys](bug-flushall-misses-slot-before-activate.md)
- [`FLUSHALL` succeeded on every shard although a slot had moved between two of the calls (partly fixed)](bug-flushall-misses-slot-between-calls.md)
- [`FLUSHALL` missed a moved slot if its source restarted after 128 further migrations](bug-flushall-misses-slot-beyond-history.md)
- [`FLUSHALL` succeeded on every shard although a slot that moved meanwhile kept its keys](bug-flushall-skips-moving-slot.md)
- [A destination's follower counted no keys in a slot at its cutover](bug-follower-counts-no-keys-at-cutover.md)
- [After a forced recovery, a follower counted no keys in a suspended slot](bug-follower-counts-no-keys-in-suspended-slot.md)
- [A read of a hash with expired fields crashed a follower](bug-follower-read-runs-write-path.md)
- [A follower's redirect of a read made phpredis drop its WATCH (partly fixed)](bug-follower-redirect-drops-watch.md)
- [A follower redirected a large transaction that read the TTL of a key being written](bug-follower-redirects-large-read-with-ttl.md)
- [A follower stopped applying before a large entry](bug-follower-stops-applying-before-large-entry.md)
- [A `SCAN` of one hash tag on a follower ended early at a cutover](bug-follower-tag-scan-ends-at-cutover.md)
- [`PTTL` on a follower exceeded the TTL that any write had set](bug-follower-ttl-too-high.md)
- [`PTTL` on a follower was too low after a stall of the leader](bug-follower-ttl-too-low.md)
- [`force-recovery` overwrote the newer store of a replica whose log was damaged](bug-forced-recovery-discards-newer-store.md)
- [`force-recovery` accepted a replica with an empty directory](bug-forced-recovery-of-empty-replica.md)
- [`force-recovery` discarded an intact majority](bug-forced-recovery-overrides-majority.md)
- [A forced recovery made healthy controllers rebuild their state](bug-forced-recovery-rebuilds-controllers.md)
- [`force-recovery --controller` failed if the seed was a spare](bug-forced-recovery-through-spare.md)
- [`force-recovery` accepted a survivor that lacked imported tables](bug-forced-recovery-without-imported-tables.md)
- [A forced source rolled back a migration that had completed](bug-forced-source-fails-completed-migration.md)
- [A forced source never served slots that were moving to a shard of release 0.3.0](bug-forced-source-waits-for-old-destination.md)
- [One controller of another cluster hid the two healthy ones](bug-foreign-controller-hides-majority.md)
- [A shard could not restart while another program kept its disks full](bug-foreign-writer-takes-ballast.md)
- [A replica that was down during a move with `trust-disks` accepted the former directory (fixed unless all controllers are out of reach)](bug-former-directory-after-trust-disks.md)
- [A node's former directory still counted as current after the node had run from a copy](bug-former-directory-keeps-proof.md)
- [A former directory voted after the node had run on another host or under another user](bug-former-directory-on-another-host.md)
- [`ONCE` with `BLPOP` did not block in a forwarded pipeline](bug-forwarded-once-does-not-block.md)
- [A forwarded pipeline took the element of a blocked client (partly fixed)](bug-forwarded-pipeline-overtakes-blocked-client.md)
- [A forwarded pipeline overtook a blocked stream reader](bug-forwarded-pipeline-overtakes-stream-reader.md)
- [phpredis read a forwarded refusal as a missing key](bug-forwarded-refusal-reads-as-missing.md)
- [A forwarded pipeline of scripts got `UNKNOWNOUTCOME`](bug-forwarded-scripts-exceed-timeout.md)
- [Forwarding one command at a time stalled a busy ioredis client and dropped its WATCH](bug-forwarding-waits-for-each-commit.md)
- [A restore from a full bucket fenced its slots for a minute before it loaded them](bug-full-bucket-prolongs-restore-fence.md)
- [Rebooted replicas did not resume while the disk of the third was full](bug-full-peer-blocks-rebooted-replicas.md)
- [A repair chose a spare whose disk was too small, and could not leave it](bug-full-spare-blocks-repair.md)
- [`GEOPOS` of a score from 2^63 on differed from Valkey's](bug-geopos-of-huge-score.md)
- [A cutover made go-redis before 9.22 apply a part of a transaction](bug-go-redis-resends-part-of-transaction.md)
- [go-redis with ReadOnly received no sharded messages](bug-go-redis-subscriber-on-follower.md)
- [A subscriber of go-redis received nothing after a cutover or handover](bug-go-redis-subscriber-silent-after-cutover.md)
- [After a leader's pause, go-redis's Watch returned nil without running its callback](bug-go-redis-watch-skipped-after-pause.md)
- [After a leader's restart, go-redis's Watch returned nil without running its callback (partly fixed)](bug-go-redis-watch-skips-callback.md)
- [A consumer group's lag was wrong after an import from Redis 7.2](bug-group-lag-after-import.md)
- [A half-open link to the leader stopped a follower's reads](bug-half-open-link-stops-follower-reads.md)
- [With reads from followers, a handover and then a cutover dropped a WATCH](bug-handover-before-cutover-drops-watch.md)
- [A timeout of the TLS handshake counted as an unknown outcome](bug-handshake-timeout-is-unknown-outcome.md)
- [After the leader's clock had been ahead, `HSETEX` acknowledged fields that could not be read](bug-hash-fields-lost-after-clock-step.md)
- [A leader that could not reach the controllers left the other shards' maps](bug-healthy-leader-is-hidden.md)
- [An idle follower did not detect its stalled reads](bug-idle-follower-misses-stalled-reads.md)
- [Idle TLS connections took twice `--memory`](bug-idle-tls-connection-memory.md)
- [A repeated `--finish` reported hashes whose fields had all expired as differences](bug-import-compares-expired-hash.md)
- [One large change under an import limit hid a failover of the destination](bug-import-delay-hides-failover.md)
- [`--finish` failed in its last step if its only `--seed` had died](bug-import-finish-needs-its-seed.md)
- [`--finish` failed if a stream with a consumer group expired during it](bug-import-finish-with-expiring-stream.md)
- [An import that resumed after a failed `--finish` lost keys that the source had extended](bug-import-follows-with-restored-expiry.md)
- [`--restart` failed if the importer's clock had gone back](bug-import-generation-depends-on-clock.md)
- [An imported table with a damaged footer on every replica stopped its shard](bug-import-is-not-salvaged-after-stores-are-set-aside.md)
- [A large write during a migration rolled it back under an import limit](bug-import-limit-rolls-back-large-change.md)
- [An idle slot with one large field always rolled back under an import limit](bug-import-limit-rolls-back-large-field.md)
- [An import failed if one status request failed](bug-import-step-needs-first-status.md)
- [A live import could not resume after its directory was full](bug-import-with-full-directory.md)
- [The first new script after a migration hung the destination](bug-imported-scripts-hang-destination.md)
- [A source counted the importer toward `min-replicas-to-write` (partly fixed)](bug-importer-counts-as-replica.md)
- [A paused destination leader could end the importer](bug-importer-retries-paused-leader.md)
- [An importer that started during a failover of its source exited](bug-importer-starts-during-source-failover.md)
- [Delayed requests of a live import overwrote or expired clients' writes](bug-importer-writes-after-its-end.md)
- [A replica that still fetched tables could lead, and its requests hung](bug-incomplete-leader-hangs.md)
- [`INFO keyspace` counted the keys that `FLUSHALL` had deleted](bug-info-counts-flushed-keys.md)
- [A file system without free inodes made a shard hang](bug-inode-exhaustion.md)
- [An intact store of 0.2.0 was declared damaged after a kill within an ingestion](bug-intact-old-store-is-declared-damaged.md)
- [A rebooted replica with an intact disk gave up its vote because of one failed link](bug-intact-replica-gives-up-vote.md)
- [The first part of a hash's rewrite requested no sweep, without a known effect on a node](bug-interrupted-rewrite-is-not-swept.md)
- [An ioredis subscriber received nothing after its shard had lost the quorum](bug-ioredis-drops-refused-subscription.md)
- [ioredis reordered a pipeline after a leader was killed (partly fixed)](bug-ioredis-reorders-pipeline-after-kill.md)
- [ioredis sends ONCE to a random shard unless its key is named (open)](bug-ioredis-sends-once-to-random-shard.md)
- [ioredis subscribers received nothing after a migration](bug-ioredis-subscriber-reads-stale-map.md)
- [A follower that was cut off refused reads without end](bug-isolated-follower-refuses-reads.md)
- [A follower that was cut off still refused the reads of valkey-go](bug-isolated-follower-refuses-valkey-go.md)
- [Commands failed while their first seed reached no controller](bug-isolated-seed-fails-commands.md)
- [A burst of `INFO` made a leader refuse writes](bug-keyless-burst-refuses-writes.md)
- [KEYS and stream reads stalled PING for seconds](bug-keyless-class-stalls-ping.md)
- [`KEYS` listed a part of a transaction above 4 MiB](bug-keys-lists-part-of-large-transaction.md)
- [A command failed when its seed was killed, despite other seeds](bug-killed-seed-fails-command.md)
- [A rebuilt replica that always lagged by over 0.5 s got no vote](bug-lagging-learner-gets-no-vote.md)
- [One hash with large values made `--finish` fail every time](bug-large-elements-block-finish.md)
- [A read-only user's request took a controller to 638 MiB](bug-large-report-request.md)
- [One large command made a throttle refuse the writes to all moving slots](bug-large-write-throttles-all-slots.md)
- [Large writes got `MOVED` to the same node while a cutover waited for a long command](bug-large-writes-redirected-to-self.md)
- [Large writes stopped the expiry of all keys of their slot](bug-large-writes-stop-expiry.md)
- [A transaction within the limit of 64 MB got `OOM` at the default memory](bug-largest-transaction-exceeds-default-memory.md)
- [Repeating a handed-off migration deleted its keys on both shards](bug-later-migration-discards-handoff.md)
- [The notice of a new leader broke node-redis with useReplicas](bug-leader-notice-breaks-replica-reads.md)
- [The notice of a new leader made node-redis commit without its WATCH](bug-leader-notice-drops-watch.md)
- [After a leader notice, node-redis ran KEYS and FLUSHALL on another shard (partly fixed)](bug-leader-notice-relocates-shard-commands.md)
- [After a failover, subscribers on the new leader received each message twice](bug-leader-relays-messages-to-itself.md)
- [After a leader's restart, reads of node-redis with useReplicas kept failing](bug-leader-stop-breaks-replica-client.md)
- [A leader without a quorum answered MOVED to itself](bug-leader-without-quorum-redirects-to-itself.md)
- [`ok-to-stop` said that a replica that was catching up did not answer](bug-learner-does-not-answer.md)
- [Leftover segments replaced a log that was copied over an older directory](bug-leftover-segments-win.md)
- [A link to an incremental backup in another directory stopped pruning](bug-link-to-incremental-backup.md)
- [`LINSERT` of a large element replaced the later elements of a packed list with other bytes](bug-linsert-reads-released-buffer.md)
- [`LINSERT` and `LREM` met the limit of 64 MB outside `MULTI`](bug-list-edit-meets-write-limit.md)
- [Keys with names of megabytes take a node beyond `--memory` (open)](bug-long-key-names-exceed-memory.md)
- [A script that had run for 10 ms blocked its hash tag while it sorted](bug-long-script-sorts-under-tag-lock.md)
- [`rebalance` and `shard drain` said that a lost plan continues](bug-lost-plan-reported-as-continuing.md)
- [After a lost quorum, a subscriber of node-redis received nothing more](bug-lost-quorum-drops-node-redis-subscription.md)
- [Several Lua library functions differed from Lua 5.1 in edge cases](bug-lua-base-functions-differ.md)
- [A Lua line comment that starts with `--[=` was a syntax error](bug-lua-comment-refused.md)
- [A Lua table could not hold the keys 1048576 and 1048577](bug-lua-consecutive-ids-refused.md)
- [One store at a large index took a tenth of a script's time limit](bug-lua-gap-allocates-array-repeatedly.md)
- [A script with 100,000 small tables ran into its time limit](bug-lua-heap-measured-after-every-instruction.md)
- [A script that stored `nil` at absent keys exceeded `--memory`](bug-lua-layout-retains-absent-keys.md)
- [Tracking the layout of Lua tables made valid scripts exceed their limits](bug-lua-layouts-exceed-limits.md)
- [Lua's `#` of a table with gaps differed from Valkey's (partly fixed)](bug-lua-length-with-gaps.md)
- [Lua's arithmetic returned 0 instead of -0](bug-lua-negative-zero.md)
- [Lua's `next` rejected a key that was only assigned nil (partly fixed)](bug-lua-next-rejects-nil-key.md)
- [Scripts that stored nil in new fields exceeded `--memory`](bug-lua-nil-fields-exceed-memory.md)
- [A script that drained a list with a named field exceeded its time limit](bug-lua-queue-with-named-field-times-out.md)
- [`table.sort` ordered equal elements differently from Valkey](bug-lua-sort-orders-ties-differently.md)
- [After a clean stop of a group, two intact replicas waited forever for the third](bug-majority-waits-after-clean-stop.md)
- [One flipped bit in a manifest passed `backup check`, and prune then deleted needed data](bug-manifest-without-checksum.md)
- [1,000 admitted migrations took their source down](bug-many-migrations-stop-source.md)
- [Over 128 blocked clients that woke at once got other elements than in Valkey](bug-many-woken-clients-ignore-push-order.md)
- [A deleted cluster's durability markers stopped another cluster at its paths](bug-marker-of-deleted-cluster.md)
- [A channel's messages arrived out of order](bug-messages-out-of-order.md)
- [A long transaction never committed while its slot moved back and forth](bug-migrations-starve-long-transaction.md)
- [A missing part of a large transaction was applied as an empty one](bug-missing-spilled-part-is-skipped.md)
- [A mistyped `--shard` survived its correction](bug-mistyped-shard-survives-correction.md)
- [With ioredis's scaleReads, a long pipeline of reads and writes timed out](bug-mixed-pipeline-times-out-on-follower.md)
- [Writes queue in their client while shards without spare CPU time move a slot (open)](bug-move-without-spare-cpu-delays-writes.md)
- [A replicated `MSETEX ... EXAT` stopped a live import](bug-msetex-exat-stops-import.md)
- [A large `COPY` used up the disk reserve, so that reads and deletes hung](bug-multi-entry-write-exhausts-disk-reserve.md)
- [A negative field expiry in Redis's compact hash encoding was accepted](bug-negative-field-expiry-in-listpack.md)
- [A negative `LIMIT` offset gave an empty range of a large sorted set (partly fixed)](bug-negative-limit-offset.md)
- [A large sorted set stored a score of -0 as 0 (partly fixed)](bug-negative-zero-score.md)
- [`shard add` hung after restored controllers had reused a shard ID](bug-new-group-inherits-leader.md)
- [Another group with the same shard ID released the replicas of a new shard](bug-new-replica-released-by-another-group.md)
- [No example alert fired for a cluster whose backups had never succeeded](bug-no-alert-before-first-backup.md)
- [Without hard links, all nodes exited at their first checkpoint](bug-no-hard-links.md)
- [After a forced recovery, spares replaced no dead replica](bug-no-repair-after-forced-recovery.md)
- [A node that gained leadership during its stop never handed it over (partly fixed)](bug-node-leads-during-its-stop.md)
- [node-redis fails commands with `Disconnects client` at a handover (open)](bug-node-redis-fails-commands-at-handover.md)
- [With useReplicas, commands of node-redis stayed pending forever after a leader's planned stop (partly open)](bug-node-redis-hangs-after-leader-stop.md)
- [node-redis resends a redirected transaction after the write that followed it (open)](bug-node-redis-resends-transaction-last.md)
- [One library call escaped a script's time limit](bug-number-conversion-escapes-time-limit.md)
- [`ok-to-stop` waited for an hour beside controllers before release 0.3.0](bug-ok-to-stop-waits-for-old-controllers.md)
- [The `backup` command of 0.2.0 labelled later records as format 2](bug-old-command-mislabels-backup.md)
- [A slot had no owner after old controllers and a forced destination had both missed its migration](bug-old-controllers-leave-slot-unowned.md)
- [A replica with an old disk never found its peers after both had been replaced](bug-old-disk-never-finds-new-peers.md)
- [A paused `--finish` of an abandoned import opened the slots of the next import](bug-old-importer-releases-next-import.md)
- [An old majority that is cut off serves after `force-recovery`, which no protocol can avoid (open)](bug-old-majority-after-forced-recovery.md)
- [One redirect stopped the forwarding of a slot's transactions for good](bug-old-redirect-stops-forwarding.md)
- [ioredis lost a WATCH of over a minute after a cutover (partly fixed)](bug-old-watch-counts-as-abandoned.md)
- [`ONCE` built 64 MB of a reply that it could not store](bug-once-builds-oversized-reply.md)
- [`ONCE` of a blocking command inside `MULTI` stored a null reply](bug-once-in-multi-stores-null.md)
- [The retry of an applied `ONCE` got `OOM` on a full disk](bug-once-retry-refused-on-full-disk.md)
- [`ONCE` applied twice if a failover or cutover followed a commit that was slower than its TTL (partly fixed)](bug-once-token-expires-at-takeover.md)
- [`ONCE` applied a command twice if the command outlasted the token's TTL](bug-once-token-expires-before-commit.md)
- [A `ONCE` token expired while its large transaction committed](bug-once-token-expires-during-spilled-commit.md)
- [A `ONCE` token expired while its log entry committed](bug-once-token-expires-in-large-entry.md)
- [A `ONCE` token that had passed through another server gave `WRONGTYPE`](bug-once-token-through-another-server.md)
- [Every push ran all waiters under ONCE](bug-once-waiters-all-wake.md)
- [An import without an export kept the only copy of its slots unserved](bug-orphaned-import-blocks-reclaim.md)
- [With thousands of connections and too little CPU time, refusals come later than 500 ms (open)](bug-overload-delays-replies.md)
- [node-redis lost its subscriptions when an overloaded slot moved](bug-overload-drops-subscription.md)
- [Requests without a key waited for as long as an overload of many slots lasted](bug-overload-stalls-keyless-requests.md)
- [Overwrites filled a small disk while a slow reader or an import postponed compaction](bug-overwrites-outlast-postponed-compaction.md)
- [`trust-disks` resumed a log whose last block was overwritten](bug-overwritten-last-block-is-trusted.md)
- [Overwritten values filled the disk, and every write then got `OOM`](bug-overwritten-values-fill-disk.md)
- [A client's own `XACK` aborted its `WATCH` of the stream](bug-own-xack-aborts-watch.md)
- [After one MOVED, a slot's owner redirected a busy connection to itself without end](bug-owner-redirects-busy-connection.md)
- [A pause of the node during a disk read failed a short script](bug-pause-counts-against-script-time-limit.md)
- [A paused follower failed an import of scripts](bug-paused-follower-fails-file-import.md)
- [A pipeline that pauses can continue after a write that the throttle has refused (open)](bug-paused-pipeline-overtakes-throttled-write.md)
- [A paused first seed failed an operator's command, which could run later](bug-paused-seed.md)
- [With persistent connections and a password, phpredis read a refusal as a missing key](bug-persistent-phpredis-reads-refusal-as-missing.md)
- [Every `ONCE` of phpredis fails after a cutover (open)](bug-phpredis-once-fails-after-cutover.md)
- [phpredis read UNAVAILABLE as a missing key](bug-phpredis-reads-refusal-as-missing-key.md)
- [phpredis read a refused pop as an empty list, and a refused SETNX as an existing key (partly fixed)](bug-phpredis-reads-refused-write-as-result.md)
- [phpredis returned false for a refused plain write](bug-phpredis-returns-false-for-refused-write.md)
- [With reads from followers, phpredis committed without its WATCH after an earlier handover (partly fixed)](bug-phpredis-watches-on-new-leader.md)
- [With ioredis's scaleReads, a pipeline's read overtook its write](bug-pipeline-read-overtakes-write.md)
- [The commands of one pipeline could be redirected to two nodes](bug-pipeline-redirected-to-two-nodes.md)
- [Plans by bytes missed their tolerance, and moved data to the largest shard](bug-plan-by-bytes-diverges.md)
- [A plan ignored disk space directly after a controller failover](bug-plan-ignores-disk-space-after-failover.md)
- [A plan completed although the destination of a move had been removed](bug-plan-with-removed-destination.md)
- [A planned stop closed watching connections, whose clients then committed unwatched](bug-planned-stop-closes-watching-connections.md)
- [`LPOP` overtook a blocked client while the head of its queue timed out](bug-pop-overtakes-waiter-at-timeout.md)
- [Redis 6 exited while it loaded a portable export with a `#!lua` script](bug-portable-export-with-shebang-script.md)
- [Redis 6 exited while it loaded a portable export with a script that uses `...`](bug-portable-export-with-vararg-script.md)
- [After a power failure, one failed link kept a shard down](bug-power-failure-with-cut-link.md)
- [A proxy's own 404 made `backup prune` delete the base of the only backup](bug-proxy-404-taken-for-missing-object.md)
- [`backup prune` kept a link and deleted the only backup, which the link named](bug-prune-counts-link.md)
- [`backup prune` deleted the backup of a restore without write access (partly fixed)](bug-prune-deletes-backup-of-read-only-restore.md)
- [`backup prune` deleted the backup that a restore was loading](bug-prune-deletes-backup-under-restore.md)
- [`backup prune --delete-incomplete` deleted a backup that had just succeeded](bug-prune-deletes-completed-backup.md)
- [On a full backup disk, `backup prune` deleted the backup that a restore was loading](bug-prune-deletes-restore-source-on-full-disk.md)
- [`backup prune` could not free a full backup disk](bug-prune-fails-on-full-disk.md)
- [After one backup under a fast clock, `backup prune` deleted every newer backup](bug-prune-trusts-backup-time.md)
- [A queue of constant size in a sorted set or a stream grew on disk without a limit](bug-queue-garbage-grows.md)
- [A cutover stalled a job queue for seconds if thousands of workers waited on its key](bug-queue-workers-stall-cutover.md)
- [A write that waited to be forwarded overwrote a later write of its client](bug-queued-forward-outlives-its-client.md)
- [`ZREMRANGEBYRANK` met the limit of 64 MB](bug-range-removal-meets-write-limit.md)
- [With ioredis's scaleReads, a write overtook a read behind another pipeline's transaction](bug-read-behind-redirected-transaction.md)
- [A restore without its marker deleted the keys that an interrupted restore had only fenced](bug-read-only-restore-deletes-fenced-keys.md)
- [`backup prune` deleted the backup of a restore that had no write access to it (partly fixed)](bug-read-only-restore-is-not-protected.md)
- [With ioredis's scaleReads, a pipeline is reordered when its leader stops (open)](bug-read-overtakes-write-at-leader-stop.md)
- [With ioredis's scaleReads, a read overtook a write in a long pipeline (partly fixed)](bug-read-overtakes-write-in-long-pipeline.md)
- [A steady reader was disconnected although nothing was overwritten](bug-reader-disconnected-without-overwrites.md)
- [`cluster_is_ready` was 1 while a fence refused every command](bug-readiness-metric-ignores-fences.md)
- [A reboot beside a dead machine stops the group until `trust-disks`, which no protocol can avoid (open)](bug-reboot-beside-dead-machine.md)
- [A paced rebuild outlasted the leader's retained log, and never ended (partly fixed)](bug-rebuild-outlasts-retained-log.md)
- [The recommended client timeouts lost the elements of blocking pops (partly fixed)](bug-recommended-timeouts-lose-elements.md)
- [`recover-controllers` used only its first seed](bug-recover-controllers-needs-first-seed.md)
- [The followers of a recovered shard read a slot that had left it](bug-recovered-followers-read-exported-slot.md)
- [A forced recovery gave slots two owners or none](bug-recovered-shard-owns-wrong-slots.md)
- [A shard that had ever been forced never rolled back a migration to a stopped destination](bug-recovered-source-never-rolls-back.md)
- [A recovery that was forced during an upgrade served an old copy, and then deleted its writes](bug-recovery-during-upgrade-deletes-writes.md)
- [A redirect under WATCH made clients run EXEC unwatched](bug-redirect-drops-watch.md)
- [Other shards redirected to the leader on a failed machine for seconds](bug-redirect-to-failed-machine.md)
- [The manual's WATCH recipe for redis-py committed without its WATCH](bug-redis-py-closes-watching-pipeline.md)
- [redis-py's `flushall()` kept failing after a migration](bug-redis-py-flushall-keeps-failing.md)
- [Threads that share a RedisCluster reorder a pipeline at a cutover (open)](bug-redis-py-threads-reorder-pipeline.md)
- [The transactions of redis-py stay on a paused leader (open)](bug-redis-py-transactions-stay-on-paused-leader.md)
- [After one refused transaction, ioredis got NOSCRIPT for good](bug-refusal-breaks-ioredis-scripts.md)
- [Refusals of overloaded slots kept all other requests from running](bug-refusals-starve-other-requests.md)
- [`backup`, `restore` and `verify` retried a missing permission](bug-refused-backup-retries.md)
- [A controller's `/readyz` passed after an immediate error](bug-refused-controller-is-ready.md)
- [A refused WATCH left the next EXEC valid](bug-refused-watch-leaves-exec-valid.md)
- [A rejected large command kept its memory claim](bug-rejected-command-keeps-claim.md)
- [Two rejoins could leave one voter, which acknowledged writes alone](bug-rejoins-leave-one-voter.md)
- [Relayed calls used up the open files of a node or the peer port of its leader](bug-relayed-calls-have-no-bound.md)
- [A relayed subscription received messages out of order, or after a gap](bug-relayed-subscription-mixes-sources.md)
- [`import release` omitted the last writes that the importer had received](bug-release-drops-received-writes.md)
- [`import release` opened a moved slot empty without naming it (partly fixed)](bug-release-omits-moved-slot.md)
- [A reload accepted a certificate with which the node could not rejoin](bug-reload-accepts-server-only-certificate.md)
- [A relocated transaction of node-redis ended or used another transaction's WATCH (partly fixed)](bug-relocated-exec-ends-another-watch.md)
- [Another transaction used up the guard against a relocated one of node-redis (partly fixed)](bug-relocated-transaction-passes-guard.md)
- [A removed destination discarded an import that had been handed off](bug-removed-destination-discards-handoff.md)
- [Rebuilt controllers reused the ID of a removed shard](bug-removed-shard-id-reused.md)
- [A node kept its replica of a removed shard for good](bug-removed-shard-replica-is-not-released.md)
- [A spare of release 0.3.0 was chosen for a shard that it cannot join](bug-repair-chooses-old-spare.md)
- [An automatic repair chose a spare that accepted no connection](bug-repair-chooses-unreachable-spare.md)
- [A repair chose a spare that still held the replica of a removed shard](bug-repair-chooses-unreleased-spare.md)
- [A repair on disks over half full deleted the last readable copies of a key](bug-repair-deletes-last-readable-copies.md)
- [After forced recoveries of both shards of a migration, the repair deleted the only copy of the keys](bug-repair-deletes-only-copy.md)
- [An automatic repair put two replicas of a shard on one machine](bug-repair-shares-machine.md)
- [`--finish --repair` stopped at a write to a key that had expired at the destination](bug-repair-stops-at-write-to-expired-key.md)
- [A repair waited for a commit that needed the replica under repair](bug-repair-waits-for-its-own-quorum.md)
- [Repeating a restore, as its error advised, deleted acknowledged writes](bug-repeated-restore-deletes-writes.md)
- [A repeated restore reported success without the scripts of `SCRIPT LOAD`](bug-repeated-restore-omits-scripts.md)
- [An interrupted repetition of a restore removed the marker of the first attempt](bug-repeated-restore-removes-marker.md)
- [`migrate --slots A --slots B` moved only B](bug-repeated-slots-flag.md)
- [`restore --tag A --tag B` restored only B and succeeded](bug-repeated-target-flag.md)
- [A shard kept one replica after a forced recovery on a replaced node](bug-replaced-survivor-stays-alone.md)
- [`replica replace` chose a spare that the shard could not reach](bug-replacement-chooses-unreachable-spare.md)
- [A backup held half of each `RENAME` after its follower had restarted](bug-replayed-backup-marker.md)
- [With reads from followers, redis-py and valkey-go reorder a pipeline without any fault (open)](bug-replica-reads-reorder-pipeline.md)
- [Four tests of a replica failed when a stall changed the leader](bug-replica-tests-need-a-stable-leader.md)
- [A restore or a retried command flooded the list of events](bug-requests-flood-events.md)
- [A resent `FLUSHALL` succeeds although a moved slot keeps its keys (open)](bug-resent-flushall-hides-moved-slot.md)
- [A spare whose stop was reserved could join a shard](bug-reserved-spare-joins-shard.md)
- [A restart for a rebuild ran whatever binary was now at its path](bug-restart-runs-another-binary.md)
- [A restarted announcer let node-redis commit without its WATCH](bug-restarted-announcer-forgets-imports.md)
- [During a rolling upgrade, a restore blamed another restore that did not exist](bug-restore-blames-another-after-upgrade.md)
- [An interrupted restore left slots fenced although it reported their release](bug-restore-cancel-overtakes-fence.md)
- [A restore through a link deleted the keys and then failed if the link was repointed](bug-restore-follows-repointed-link.md)
- [A restore deleted all keys and then filled a disk that several nodes shared](bug-restore-ignores-shared-disk.md)
- [The space check of a restore did not add up the subvolumes of one pool](bug-restore-ignores-shared-pool.md)
- [A backup of format 3 was loaded into nodes of 0.2.0, which then returned wrong values](bug-restore-into-old-release.md)
- [`RESTORE` refused slotkv's own `DUMP` of a stream with 2^63 added entries](bug-restore-refuses-wrapped-stream-counter.md)
- [A restore passed its space check, deleted all keys, and stopped at a full disk](bug-restore-space-estimate.md)
- [A restore passed its space check on a shared disk, deleted all keys and stopped](bug-restore-space-omits-ballast.md)
- [A silent leader kept a restore's slots fenced for minutes](bug-restore-waits-for-silent-leader.md)
- [A restore deleted all keys, and its nodes could not read the base of the backup](bug-restore-with-unreadable-base.md)
- [The log that a migration retained filled the source's disks](bug-retained-log-fills-source.md)
- [The retry of a watched transaction that overload had refused ran unwatched](bug-retried-exec-runs-unwatched.md)
- [A replica panicked on its return to 0.1.0, although its shard had not switched](bug-return-after-inferred-version.md)
- [A survivor served its old copy of a slot that had left and returned](bug-returned-slot-served-from-old-copy.md)
- [A migration that reused an ID made the first one hand off without its keys](bug-reused-migration-id.md)
- [A shard that reused an ID made the first one delete its stores](bug-reused-shard-id.md)
- [After `trust-disks`, a copy of a disk could reuse the proof of a clean shutdown](bug-reused-shutdown-proof.md)
- [One rollback caused lasting NOSCRIPT errors with ioredis](bug-rollback-breaks-ioredis-scripts.md)
- [Failing writes under `pcall` kept unmetered copies of a script's effects](bug-rollbacks-retain-buffers.md)
- [A running `backup prune` expired the backup of a restore that began meanwhile](bug-running-prune-misses-restore.md)
- [A backup failed at once if the S3 server was restarting at its start](bug-s3-outage-at-start.md)
- [A salvage retried forever if the ownership records, the checkpoint record or the MANIFEST were damaged (partly fixed)](bug-salvage-of-damaged-records.md)
- [`SCAN` and `KEYS` on the new owner omitted a slot between `Handoff` and `Activate`](bug-scan-omits-slot-before-activate.md)
- [Importing scattered slots stopped all writes of the destination](bug-scattered-slots-stall-destination.md)
- [Some scores had other digits than in Valkey](bug-score-digits-differ.md)
- [A read-only script could change the results of later scripts, and write through them](bug-script-corrupts-pooled-interpreter.md)
- [A script could hold a gigabyte of error messages](bug-script-exceeds-memory-limit.md)
- [A script with slow instructions ran for a multiple of its time limit](bug-script-exceeds-time-limit.md)
- [A script that only followers ran was evicted as the least recently used](bug-script-in-use-on-follower-is-evicted.md)
- [An ordered read in a script blocked its hash tag while it sorted](bug-script-sorts-under-tag-lock.md)
- [Damage that the scrubber found on all three replicas was never repaired](bug-scrubbed-damage-on-all-replicas.md)
- [A second power failure made a replica forget that its log was torn](bug-second-power-failure-forgets-torn-tail.md)
- [A second process with a member's address kept evicting that member](bug-second-process-evicts-member.md)
- [The second WATCH of a transaction got MOVED, and ioredis dropped the first](bug-second-watch-drops-first.md)
- [Removing a shard crashed a node that forwarded a pipeline](bug-shard-removal-crashes-forwarding-node.md)
- [`shard remove` during an upgrade from 0.1.0 left an unusable spare](bug-shard-remove-during-upgrade.md)
- [Overlapping replies of a few seconds kept the space of deleted keys](bug-short-readers-keep-deleted-keys.md)
- [Overlapping replies of under 1 s slowed the compaction of overwritten values](bug-short-readers-slow-garbage-compaction.md)
- [On a slot that short scripts overload, accepted requests take seconds (open)](bug-short-scripts-wait-for-seconds.md)
- [A short read of a table during an import deleted other slots' keys](bug-short-table-read-in-excise.md)
- [Commands of over 10 ms starved beside 1,000 concurrent `SCAN`s](bug-short-work-starves-long-work.md)
- [A silent follower delayed each part of a restore](bug-silent-follower-delays-restore.md)
- [`slotkv migrate` hung while a leader could not reach the controllers](bug-silent-leader-blocks-migration.md)
- [A leader that became silent during a repair was not replaced for 10 s](bug-silent-leader-during-repair.md)
- [One unanswered S3 request blocked a backup far beyond `--stall-timeout`](bug-silent-s3-request.md)
- [The simulation of the Raft core reached a required case only by chance](bug-simulation-covers-rejoin-by-chance.md)
- [The simulation passed histories that it had not checked](bug-simulation-passes-unchecked-histories.md)
- [A slow follower held each read of a pipeline in turn](bug-slow-follower-holds-each-read.md)
- [A forwarded request of over 1.8 s gets `UNKNOWNOUTCOME` without a fault (open)](bug-slow-forwarded-command-times-out.md)
- [A forwarded pipeline of slow commands timed out and locked its hash tag](bug-slow-forwarded-group.md)
- [A slowly read reply made the compaction of garbage fill the disk](bug-slow-reader-makes-compaction-fill-disk.md)
- [One slow request suspended the forwarding of all clients](bug-slow-request-suspends-forwarding.md)
- [A backup through a slow, buffering S3 gateway always failed](bug-slow-s3-gateway.md)
- [Large transactions refused each other if one took over 2 s](bug-slow-transaction-loses-lease.md)
- [`SLOWLOG` kept the password of a refused `CONFIG SET requirepass`](bug-slowlog-keeps-config-password.md)
- [SLOWLOG kept S3 credentials](bug-slowlog-keeps-s3-credentials.md)
- [A few small checkpoints made one compaction rewrite the whole store](bug-small-checkpoints-join-level-0.md)
- [A replica whose disk had been full waited a minute for its snapshot](bug-snapshot-waits-after-full-disk.md)
- [The sort of one large value blocked the ordered reads of its slot](bug-sort-blocks-ordered-reads-of-slot.md)
- [`SORT` with `LIMIT` held a whole sorted set in memory](bug-sort-holds-sorted-set.md)
- [`DBSIZE` and `SCAN` failed on a migration's destination while the source elected a leader](bug-source-election-fails-scan.md)
- [The source's `SHUTDOWN` waited for an importer whose snapshot had not started](bug-source-shutdown-waits-before-snapshot.md)
- [The source's `SHUTDOWN` waited for the importer's snapshot](bug-source-shutdown-waits-for-snapshot.md)
- [A live import could not reach a source with null endpoints](bug-source-with-null-endpoints.md)
- [A repair stayed with a spare whose disk filled during the copy](bug-spare-fills-during-repair.md)
- [Expired keys of a very large transaction could stay unswept after a failover](bug-spilled-keys-unswept-after-failover.md)
- [A large `SPOP` used up the disk reserve](bug-spop-exhausts-disk-reserve.md)
- [A follower whose disk hung stayed ready and raised no warning](bug-stalled-follower-looks-healthy.md)
- [After a handover for a stalled disk, the former leader invalidated and redirected nothing (partly fixed)](bug-stalled-former-leader-is-silent.md)
- [Stalled large TLS handshakes excluded other large ones until the authentication timeout](bug-stalled-large-tls-handshakes.md)
- [A full log pipe hung migrations without a rollback](bug-stalled-log-pipe.md)
- [A migration neither progressed nor rolled back while the source leader's store stalled](bug-stalled-read-keeps-migration-connecting.md)
- [A leader whose disk stalled never handed over if reads took its workers first](bug-stalled-reads-keep-leader.md)
- [`status` had no warning for a replica whose link dropped large packets](bug-stalled-replica-looks-healthy.md)
- [An S3 response that stalled in its body was not retried](bug-stalled-s3-response.md)
- [A slow subscriber missed messages without a sunsubscribe](bug-stalled-subscriber-misses-messages.md)
- [Each stalled upload delayed all large requests by 2 s](bug-stalled-uploads-delay-large-requests.md)
- [A node took up to 22 s to start, and logged nothing](bug-start-waits-for-compactions.md)
- [A scan of one tag ended early if its slot moved and the source restarted](bug-started-tag-scan-ends-after-restart.md)
- [A former leader redirected its clients to itself while it started](bug-starting-leader-redirects-to-itself.md)
- [A starting node reported the slots of its own shard as empty](bug-starting-node-reports-empty-slot.md)
- [A starting node reported a slot as empty that had moved to its shard while it was stopped](bug-starting-node-reports-imported-slot-empty.md)
- [A starting node served an empty slot map](bug-starting-node-serves-empty-map.md)
- [Woken clients lost the order of the pushes on a starved leader](bug-starved-leader-ignores-push-order.md)
- [`slotkv status` showed nothing while the controllers' leader lost its large packets](bug-status-fails-if-leader-drops-large-packets.md)
- [`status` did not warn of a whole shard on the old release](bug-status-omits-old-shard.md)
- [`status` omitted voters that `--controllers` no longer listed](bug-status-omits-unlisted-controllers.md)
- [`status` passed for up to a second after an election, while slots were fenced](bug-status-passes-while-fenced.md)
- [`status` succeeded while handed-off slots had no owner](bug-status-passes-with-unserved-slots.md)
- [`status` printed no report after the controllers had lost their directories](bug-status-with-emptied-controllers.md)
- [`ok-to-stop --machine` omitted the machine's controller](bug-stop-check-omits-controller.md)
- [`ok-to-stop --machine` refused every machine beside a single controller](bug-stop-check-refuses-every-machine.md)
- [A planned stop discarded the replies of forwarded commands](bug-stop-drops-forwarded-replies.md)
- [A planned stop answered forwarded transactions with UNKNOWNOUTCOME](bug-stop-fails-forwarded-transactions.md)
- [A leader whose clock was ahead ended a reservation of a stop](bug-stop-reservation-clock-skew.md)
- [A restart before a reservation ended that reservation](bug-stop-reservation-ends-early.md)
- [`ok-to-stop` and `shard add` could both succeed for the same spares](bug-stop-reservation-races-shard-add.md)
- [A busy ioredis applied a write twice at a planned stop](bug-stop-resets-busy-ioredis.md)
- [A planned stop dropped the replies of committed commands](bug-stop-truncates-reply.md)
- [A stopping node got its leadership back, and ioredis lost updates](bug-stopping-node-regains-leadership.md)
- [`ok-to-stop` exited early when its seed stopped](bug-stopping-seed-ends-stop-check.md)
- [A shard without a checkpoint was not salvaged](bug-store-without-checkpoint-is-not-salvaged.md)
- [A streamed reply outlived its replica](bug-stream-outlives-replica.md)
- [A large element late in a streamed reply was not charged to client memory](bug-streamed-element-is-not-charged.md)
- [After an upgrade from 0.2.0 beside a dead replica, the shard refused new streams](bug-streams-refused-after-upgrade.md)
- [`shard transfer-leadership` failed although it had moved the leadership](bug-successful-transfer-reports-failure.md)
- [A replica that was killed in its rebuild after `force-recovery` kept its old store and voted](bug-superseded-store-passes-for-snapshot.md)
- [While refusals were due, the scheduler added workers without a limit, and none ran a request](bug-surplus-workers-only-refuse.md)
- [A restarted survivor forgot that slots had left its shard](bug-survivor-forgets-learned-owners.md)
- [A forced survivor kept the partial copy of a cancelled migration](bug-survivor-keeps-cancelled-import.md)
- [A forced survivor served exported slots until their repair, which then made it panic](bug-survivor-serves-exported-slots.md)
- [A shard that was forced before the controllers served slots that had left it (partly fixed)](bug-survivor-without-controllers.md)
- [Two forced survivors deleted both copies of their slots](bug-survivors-release-slots-to-each-other.md)
- [Keys that expired in the same millisecond took quadratic time to delete](bug-sweep-of-one-millisecond-is-quadratic.md)
- [The leader kept every imported table while a follower was down](bug-tables-kept-for-dead-follower.md)
- [`KEYS` of one tag returned a part of its keys at a cutover](bug-tag-keys-is-partial-at-cutover.md)
- [`restore --tag` deleted any number of keys in one transaction](bug-tag-restore-deletes-unbounded-keys.md)
- [`restore --tag` took a node beyond its `--memory`](bug-tag-restore-exceeds-memory.md)
- [`restore --tag` of many small keys exceeded `--memory`](bug-tag-restore-of-small-keys-exceeds-memory.md)
- [`SCAN` of one hash tag was empty on the former owner of its slot (partly fixed)](bug-tag-scan-on-former-owner.md)
- [An occasional large write started a throttle of a few writes per second](bug-throttle-from-one-sample.md)
- [A new leader took the snapshot's rate during an outage for the destination's capacity](bug-throttle-from-outage-rate.md)
- [A throttle outlived its cause](bug-throttle-never-ends.md)
- [The default throttle stalled the writes to a hot slot for 10 s](bug-throttle-stalls-writes.md)
- [A batch that was pushed just before the timeouts of thousands of workers stalled its key](bug-timeouts-during-a-batch-stall-key.md)
- [Thousands of idle workers on one key got their timeouts seconds late](bug-timeouts-of-many-workers-are-late.md)
- [Deferred timeouts of clients with two keys stalled an empty key too](bug-timeouts-on-two-keys-stall-both.md)
- [With TLS, a follower redirected 64 KiB of reads after one had timed out](bug-tls-follower-keeps-redirecting.md)
- [Unauthenticated TLS handshakes took four times --memory](bug-tls-handshake-memory.md)
- [The TLS handshakes of redirected clients stalled the destination](bug-tls-handshakes-stall-destination.md)
- [`cluster up` could not start a forgotten or added machine](bug-topology-machine-cannot-join.md)
- [A topology of four equal zones put a whole shard in one zone](bug-topology-shard-in-one-zone.md)
- [A torn log left only a recovery that discarded writes of a running replica](bug-torn-log-forces-a-loss.md)
- [Tracked keys prolonged a cutover and stopped the writes of all slots](bug-tracked-keys-prolong-cutover.md)
- [Idle client-side caches made WATCH and blocking commands fail with OOM](bug-tracked-keys-take-watch-memory.md)
- [CLIENT TRACKING missed the keys that a script read](bug-tracking-misses-script-reads.md)
- [With ioredis's scaleReads, a transaction behind a write in a pipeline failed (partly fixed)](bug-transaction-after-forwarded-write-fails.md)
- [A transaction with SPUBLISH was not forwarded](bug-transaction-with-spublish-not-forwarded.md)
- [`shard transfer-leadership` waited for a replacement](bug-transfer-waits-for-replacement.md)
- [A reload accepted a `ca.pem` whose second certificate was truncated](bug-truncated-authority-accepted.md)
- [A truncated MANIFEST brought back old values in a store that release 0.2.0 had restored](bug-truncated-manifest-undoes-unmarked-restore.md)
- [A connection that broke inside the first S3 response was not retried](bug-truncated-region-lookup-is-not-retried.md)
- [Two forced survivors both acknowledged writes for good](bug-two-forced-survivors.md)
- [phpredis 5.3.7 crashes at its second redirect to a new leader (open)](bug-two-redirects-crash-phpredis.md)
- [Two stops were permitted during a replacement, and cost the shard its quorum](bug-two-stops-during-replacement.md)
- [Slots that two forced survivors both stored were never served again](bug-two-survivors-hold-one-slot.md)
- [`unavailable_replies_total` missed the replies of a fenced slot](bug-unavailable-replies-are-not-counted.md)
- [One flipped bit in a former leader's log made it acknowledge entries that it had never stored](bug-uncommitted-log-base.md)
- [Replies of server commands were not charged to client memory](bug-unmetered-server-commands.md)
- [Two calls of `ok-to-stop` passed for two replicas of one shard](bug-unreserved-stop-checks-both-pass.md)
- [A script missed members that it had stored as numbers before an upgrade](bug-upgrade-changes-numeric-members.md)
- [An upgrade deleted writes of a shard that release 0.3.0 had forced](bug-upgrade-deletes-writes-of-forced-shard.md)
- [The first start after an upgrade failed without free inodes](bug-upgrade-fails-without-inodes.md)
- [`verify` kept failing on a healthy shard after a forced recovery](bug-verify-after-forced-recovery.md)
- [`verify` failed after a machine had returned to an earlier release](bug-verify-after-return-to-old-release.md)
- [One migration during a rolling upgrade made `verify` fail for good](bug-verify-after-upgrade.md)
- [Concurrent `verify` runs reported unreadable replicas on a healthy shard](bug-verify-evicts-snapshots-in-use.md)
- [Many concurrent runs of `verify` failed each other](bug-verify-evicts-unread-snapshots.md)
- [`verify` failed a healthy cluster during `shard remove`](bug-verify-fails-on-removed-shard.md)
- [`verify` failed on a replica that had just been removed](bug-verify-waits-for-removed-replica.md)
- [`WAIT` in a script crashed a follower](bug-wait-in-script-crashes-follower.md)
- [A wait with a deadline stayed on a paused seed](bug-wait-stays-on-paused-seed.md)
- [Requests that waited filled a class of the scheduler, and stalled unrelated ones](bug-waits-fill-a-scheduler-class.md)
- [`EXEC` returned null when the former expiry of a watched hash's field passed](bug-watch-aborts-at-former-field-expiry.md)
- [The fault test of WATCH timed out when its load ended](bug-watch-fault-test-loses-its-load.md)
- [A watch in another slot failed the transaction with CROSSSLOT](bug-watch-in-another-slot.md)
- [WATCH could run again without end after an error](bug-watch-spins-after-an-error.md)
- [The memory of former watches was never returned](bug-watch-tables-keep-their-memory.md)
- [A failed or cancelled compaction of deleted data crashed the node](bug-withdrawn-manual-compaction-panics.md)
- [A woken blocking command that waited for memory stalled its hash tag for 20 s](bug-woken-command-waits-for-memory-lease.md)
- [Woken blocking commands stalled the other keys of their hash tag](bug-woken-commands-stall-other-keys.md)
- [With ioredis's scaleReads, DEL overtook the GET before it](bug-write-overtakes-read-in-pipeline.md)
- [Requests that waited for a multi-entry write could starve](bug-writers-starve-behind-large-writes.md)
- [`trust-disks` resumed a log whose whole last segment was zeroed](bug-zeroed-last-segment-is-trusted.md)
