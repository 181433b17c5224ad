# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries describe the code of their time;
the [design pages](../docs/design/README.md) describe today's.

## Requests and connections

- [request-path](request-path.md): Reads and writes wait for one kind of batch, which is proposed on demand.
- [connection-loop](connection-loop.md): How sockets are read and replies written, and what TLS costs.
- [scheduler](scheduler.md): One queue and a few workers replace a goroutine for each connection.
- [overload](overload.md): The earlier answer to overload: connections queue before they read.
- [tag-locks](tag-locks.md): Commands lock hash tags instead of slots, and discover their locks as they run.
- [event-loop](event-loop.md): Below capacity a node polls every 1 to 3 ms and its requests share a commit; a loop for each core was not built.
- [pipeline-preload](pipeline-preload.md): Dry runs overlap the disk reads of one connection.
- [script-overload](script-overload.md): The runs of a long script on one slot wait at a gate, where they can still be refused.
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
- [uneven-model](uneven-model.md): The main job on machines of unequal speed, and its figures for 0.6.0.

## Clients

- [failover-of-clients](failover-of-clients.md): How stock clients are led away from a failed leader.
- [rules-for-single-libraries](rules-for-single-libraries.md): Which rules for single libraries the router replaces.
- [forwarded-transactions](forwarded-transactions.md): Transactions of redis-py and phpredis are forwarded instead of redirected.
- [follower-reads](follower-reads.md): Followers serve linearizable reads after one request to the leader.
- [routing-storm](routing-storm.md): Data requests stay fast while 20,000 clients fetch the slot map.
- [resp-client](resp-client.md): All tools share one RESP client.
- [leader-notices-removed](leader-notices-removed.md): Nodes no longer send `SMIGRATED`, because node-redis answered it by running queued commands on another shard.
- [once-deadlines](once-deadlines.md): The expiry of a token commits together with its deadline, so a later leader refuses the retry even if its clock is slower.
- [refusal-barrier](refusal-barrier.md): A connection's commands on a slot never pass a refused one, by one rule that takes the cause as a typed value.
- [once-without-token](once-without-token.md): Why a retry of `ONCE` applies once its token is gone.

## The router

- [request-deduplication](request-deduplication.md): A routed write commits its result as one more blind put, in a reused key, which costs 6% to 22% of a small `SET` where `ONCE` costs 170% to 200%.
- [request-identities](request-identities.md): A client's resend finds its result in the slot, under its deadline, so results migrate and expire with one range deletion.
- [planned-router-stops](planned-router-stops.md): A stopping router serves open watches for 20 s and tells their clients with `MIGRATING`, and a container's first process becomes an init process so that `SIGUSR2` works there.
- [router-connections](router-connections.md): A router serves each connection on whichever goroutine has its event, keeps one batch in flight for each slot, and charges a reply to its memory budget while it arrives.
- [router-restarts-and-storms](router-restarts-and-storms.md): A child process takes each connection between its requests, and new connections leave gaps for established ones.
- [shard-service](shard-service.md): A routed request is a task of the scheduler that runs on the same `batch` type as a direct connection, so both follow one set of rules.
- [shard-stream-leaders](shard-stream-leaders.md): A router keeps a stream to every replica of a shard that it uses, and follows the highest term that those streams report.
- [shard-stream-retries](shard-stream-retries.md): A router never repeats a sequence number: it fences the attempt at the shard that received it, and sends what remains under a new number.
- [watch-tokens](watch-tokens.md): The leader remembers which keys are watched and unchanged, not which keys were written, so a write never causes a false conflict on another key.
- [routed-channels](routed-channels.md): Nodes replay recent messages to a subscription that has moved, and all cluster-wide channels live in slot 0.
- [routed-blocking-commands](routed-blocking-commands.md): The node pops for a routed client at the push, in the queue of direct clients, under a sequence number in a lane of its own.
- [blocked-order-across-processes](blocked-order-across-processes.md): Two orders of blocked clients that a node cannot keep.
- [blocked-order-at-cutover](blocked-order-at-cutover.md): A cutover just after a push reorders the woken clients of a router, and ordering their waits in the router did not fix it.
- [limits-of-routed-transactions](limits-of-routed-transactions.md): Why some commands abort a `MULTI`, and `WATCH` has a limit.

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
- [extents](extents.md): What extents with delta records would save, and why they are not built yet.
- [command-cpu](command-cpu.md): Less CPU time in scans, scripts and lookups, and why reads do not use `io_uring`.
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
- [clean-stop-record](clean-stop-record.md): Two tokens in memory let a replica reboot beside a failed one, and what that costs.
- [fencing](fencing.md): Controllers remember a forced recovery, which fences the old replicas.
- [degraded-machines](degraded-machines.md): Replicas compare themselves, and a slow leader hands over.
- [stolen-cpu-time](stolen-cpu-time.md): When a leader on a shared machine hands over.
- [cluster-version](cluster-version.md): New formats wait for a version in the Raft membership.
- [peer-transport](peer-transport.md): Control calls use HTTP, and data uses raw streams.
- [oldest-peer](oldest-peer.md): A leader commits cluster version 4 before its first leader term, so no writer checks for an earlier one.
- [version-hold](version-hold.md): An operator holds the cluster version in a section of the catalog, which the previous release stores without knowing it.
- [check-of-pops-hold-and-gate](check-of-pops-hold-and-gate.md): An independent check of the shared pops, the hold, the floor at cluster version 6, the changed fault tests and the gate.

## Migration

- [migration-protocol](migration-protocol.md): The source decides, the destination validates, and a simulation checks both.
- [migration-transport](migration-transport.md): Snapshots travel as tables and are paced.
- [bulk-transfer](bulk-transfer.md): Table files are copied unchanged along a chain of replicas.
- [transfer-paths](transfer-paths.md): Two senders use seven paths, so one slow machine does not set the rate.
- [pacing](pacing.md): Transfers run at the rate of the links while commands meet a latency objective.
- [client-queue](client-queue.md): A source estimates the commands that wait in its clients during a move, and refuses direct writes.
- [throttle](throttle.md): The throttle charges after a write and waits before the next read.
- [failed-links](failed-links.md): Calls between leaders are relayed around a failed link.
- [script-hold](script-hold.md): Scripts that are loaded near a cutover move with the slots.
- [small-migrations](small-migrations.md): Three wrong guesses at the stall of small migrations.
- [cutover-stall](cutover-stall.md): The traces that found its causes.

## Controllers and rebalancing

- [map-distribution](map-distribution.md): Nodes receive the slot map as a stream of deltas.
- [planner](planner.md): Plans move runs of consecutive slots.
- [slot-cost](slot-cost.md): A slot weighs its counted work on all replicas, and a burst is no event.
- [range-merging](range-merging.md): Plans merge ranges, and restore the balance by shifting boundaries.
- [automatic-rebalancing](automatic-rebalancing.md): When the automatic mode starts a plan, and why it is off by default.
- [hot-event-plans](hot-event-plans.md): A plan by load uses small migrations, with the greatest relief first.
- [overload-relief](overload-relief.md): The automatic mode relieves an overloaded shard at once.
- [controller-recovery](controller-recovery.md): Controllers rebuild their state from the shards, and a node needs a proof to delete data.
- [catalog](catalog.md): Each shard commits the cluster's configuration in its own log, and copies merge by taking the later revision of each section.
- [control-plane](control-plane.md): Slow controllers received a TLS handshake for every late answer and never recovered, so nodes now keep one stream to each controller, and no timeout closes a connection.
- [machine-operations](machine-operations.md): The controllers store goals and plan the next moves every second, and processes learn a new group of controllers only from its leader.
- [placement-rule](placement-rule.md): No choice of a node gives one machine or zone a majority, and the controllers' leader chooses before it proposes.

## Operation

- [commit-timestamps](commit-timestamps.md): One order across shards, the cut of a backup, and wrong clocks.
- [agreed-time](agreed-time.md): The time moves only as far as a majority of the listed machines requires, and a leader checks its clock on every quorum round.
- [change-log](change-log.md): Spans, segments and rolling bases, with their cost.
- [backup-format](backup-format.md): Shards write their own parts, as chunks that later backups reuse.
- [parallel-snapshot-reads](parallel-snapshot-reads.md): Verify and backup read several ranges concurrently.
- [restore-fence](restore-fence.md): A restore fences its slots with a stored record.
- [import-and-export](import-and-export.md): A marker key in each slot makes an import resumable.
- [import-safety](import-safety.md): The importer acknowledges no write, and refuses a half-moved slot.
- [security-defaults](security-defaults.md): Safe defaults for the peer port, scripts, descriptors and files.
- [operator-health](operator-health.md): Warnings, events, `ok-to-stop` and reloads of credentials.
- [operational-checks](operational-checks.md): Reserved stops, and checks of users, backups and memory limits.
- [slow-requests](slow-requests.md): `SLOWLOG` reports the client's whole wait, by cause.
- [status-page-incidents](status-page-incidents.md): What the status page shows during an incident.
- [limits-of-backups-and-imports](limits-of-backups-and-imports.md): What no change of a backup or an import can guarantee.

## Testing

- [cluster-simulation](cluster-simulation.md): The unmodified cluster runs deterministically on a patched Go runtime.
- [chaos](chaos.md): Faults are injected into real processes without root privileges.
- [fault-injector](fault-injector.md): Both fault checkers share one injector.
- [flaky-tests](flaky-tests.md): How intermittent failures were found and fixed.
- [gate](gate.md): The gate runs three groups on disjoint cores, and leaves the expected failures to the release check.
- [promise-check](promise-check.md): An independent check of the guarantees, written from the manual.
- [promise-check-after-redesign](promise-check-after-redesign.md): The check repeated with many tags and data larger than memory.
- [promise-check-of-staging](promise-check-of-staging.md): The check of large and forwarded transactions.
- [promise-check-of-scheduler](promise-check-of-scheduler.md): The check under overload, follower reads and power losses on separate machines.
- [directed-fault-check](directed-fault-check.md): An independent check of the fixes for the faults of 94888bb.
- [check-of-directed-faults](check-of-directed-faults.md): The same for the faults of e6dd6b0.
- [final-check](final-check.md): The check of recorded requests after the fixes of 0.4.0.
- [check-of-unexplained-stalls](check-of-unexplained-stalls.md): Attempts to repeat the stalls that earlier runs left unexplained.
- [check-of-virtual-time](check-of-virtual-time.md): Five tests had become weaker on virtual time and run in real time again, and the runner hid no failure in a trial.
- [simulated-features](simulated-features.md): Each feature registers its part of the simulation in one file, and four older features gained a checker and mutants that way.
- [virtual-time-tests](virtual-time-tests.md): The cluster tests and the unit tests of the request path run unchanged on a simulated operating system, because a loaded machine kept failing them.
- [check-of-changed-tests-machines](check-of-changed-tests-machines.md): Of eight changes to tests, one had lost coverage of safety, and runs on real processes found no wrong answer.
- [check-of-changed-tests-clients](check-of-changed-tests-clients.md): Deleting the rules for single libraries also removed three checks that still apply.
- [check-of-reproductions-for-0.5.0](check-of-reproductions-for-0.5.0.md): Of 203 reproductions, one shows a regression, which was deliberate, and five changed tests accept more than before.
- [check-of-changed-tests-0.6.0](check-of-changed-tests-0.6.0.md): Ten changed tests accepted more than before, six were restored wholly or partly, and one new test passed without its fix.
- [check-of-0.6.0-fixes](check-of-0.6.0-fixes.md): Independent tests of the fixes after 0.5.0, and their open leads.
- [check-of-request-identities](check-of-request-identities.md): A second check of the client packages under faults, TLS and disputed clocks found one wrong answer, and two changed fault tests that accept too much.
- [withdrawn-work](withdrawn-work.md): The unreleased features after 0.5.0, and which of their fixes were ported.
- [unreleased-redesigns](unreleased-redesigns.md): Commit 0e0d347c has the first form of the redesigns of capacity, admission, the request path and transfers.
- [contradictions-of-0.5.0](contradictions-of-0.5.0.md): How 25 contradictions in the documents were resolved.

## Measurements

- [benchmark-client](benchmark-client.md): The load generator checks every answer in constant memory for each record.
- [full-size-players](full-size-players.md): The workload with players of 300 KB.
- [full-size-capacity](full-size-capacity.md): What limits a shard with those players.
- [full-size-run](full-size-run.md): Sizing and running 240 shards on separate machines.
- [baseline](baseline.md): The figures of the first complete version.
- [final-comparison](final-comparison.md): The comparison of 65da509 with the baseline and the peers.
- [figures-of-0.2.0](figures-of-0.2.0.md): The manual's figures at e6dd6b0, with their conditions.
- [cost-of-fixes](cost-of-fixes.md): 0.4.0 beside 0.3.0, and 0.6.0 beside 0.5.0.
- [figures-by-commit](figures-by-commit.md): Earlier figures, each with its commit.
- [removed-optimizations](removed-optimizations.md): Optimizations that showed no gain, and where their code is.
- [zone-loss](zone-loss.md): With 120 shards on one machine, the slow operations come from the zone's restart on the same cores.
- [where-the-time-goes](where-the-time-goes.md): The phases of the main job with 240 shards, beside their limits.

## Bugs

One entry for each bug since 0.3.0, and for each area a page of common causes. [status-of-bugs](status-of-bugs.md) says which are fixed. [promises-of-0.3.0](promises-of-0.3.0.md) lists what was promised, and [contradictions-of-0.3.0](contradictions-of-0.3.0.md) how its contradictions were settled.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [Bugs of backup, restore and verification](bugs/backup/README.md)
- [Bugs of client libraries](bugs/clients/README.md)
- [Bugs of commands and data types](bugs/commands/README.md)
- [Bugs of the controllers](bugs/controllers/README.md)
- [Bugs of import and export](bugs/import/README.md)
- [Bugs of migrations](bugs/migration/README.md)
- [Bugs of the command line and processes](bugs/operation/README.md)
- [Bugs of forced recovery](bugs/recovery/README.md)
- [Bugs of replication](bugs/replication/README.md)
- [Bugs of connections and the request path](bugs/requests/README.md)
- [Bugs of scripts](bugs/scripts/README.md)
- [Bugs of storage](bugs/storage/README.md)
- [Bugs of tests](bugs/tests/README.md)
- [Bugs of `WATCH`, `ONCE` and blocking commands](bugs/transactions/README.md)
- [Bugs of upgrades](bugs/upgrades/README.md)
