# Bugs of migrations

Common causes:

- A command without a slot visited only the owned slots, and missed one between `Handoff` and `Activate`.
- A fact about a moved slot was only in memory, or in a bounded history.
- A rate or a timeout was measured across an outage, and never corrected.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [Migrations were admitted although their destinations' shared disk could not hold them all](admission-ignores-shared-disk.md)
- [An admitted migration to an idle shard rolled back for lack of disk space](admitted-migration-rolls-back.md)
- [After one burst, a source with a distant quorum refused writes until its migration ended](burst-limits-backlog-for-whole-migration.md)
- [Busy queues delayed a cutover](busy-queues-delay-cutover.md)
- [The migration of a cold slot made a shard with slow syncs refuse writes](cold-migration-refuses-writes.md)
- [The compaction of garbage rolled back a migration that fitted](compaction-fails-admitted-import.md)
- [Concurrent `FLUSHALL` calls get `OK` if one of them is the third report](concurrent-flushall-behind-third-report.md)
- [The fourth of several concurrent `FLUSHALL` calls missed a moved slot without an error](concurrent-flushall-hides-moved-slot.md)
- [A migration rolled back while a long transaction that it had waited for was committing](cutover-attempts-spent-on-long-commit.md)
- [The cutover of an overloaded slot paused writes for up to 1.5 s](cutover-drains-large-round.md)
- [With slow syncs, a cutover refused writes although its destination kept up](cutover-throttles-converging-slot.md)
- [A cutover paused writes for a second on an overloaded source](cutover-waits-behind-backlog.md)
- [A replay ingested a damaged staged table again](damaged-staged-table-replayed.md)
- [Slots stayed unserved if their destination lost its majority in a cutover](destination-lost-after-handoff.md)
- [A shard that was emptied while it exported slots never served them again](emptied-source-never-regains-slots.md)
- [An export whose destination had been removed was never purged](export-never-purged.md)
- [A repeated migration left every map with the former owner](failed-migration-hides-next-owner.md)
- [`FLUSHALL` missed a moved slot without an error if a leader changed between the calls (partly fixed)](flushall-forgotten-after-failover.md)
- [`FLUSHALL` succeeded on both shards between `Handoff` and `Activate`, and the slot kept its keys](flushall-misses-slot-before-activate.md)
- [`FLUSHALL` succeeded on every shard although a slot had moved between two of the calls (partly fixed)](flushall-misses-slot-between-calls.md)
- [`FLUSHALL` missed a moved slot if its source restarted after 128 further migrations](flushall-misses-slot-beyond-history.md)
- [`FLUSHALL` succeeded on every shard although a slot that moved meanwhile kept its keys](flushall-skips-moving-slot.md)
- [A destination's follower counted no keys in a slot at its cutover](follower-counts-no-keys-at-cutover.md)
- [After a forced recovery, a follower counted no keys in a suspended slot](follower-counts-no-keys-in-suspended-slot.md)
- [A `SCAN` of one hash tag on a follower ended early at a cutover](follower-tag-scan-ends-at-cutover.md)
- [A large write during a migration rolled it back under an import limit](import-limit-rolls-back-large-change.md)
- [An idle slot with one large field always rolled back under an import limit](import-limit-rolls-back-large-field.md)
- [The first new script after a migration hung the destination](imported-scripts-hang-destination.md)
- [After one burst, a source whose commit times vary refused writes throughout the copy](jitter-limits-backlog-after-burst.md)
- [One large command made a throttle refuse the writes to all moving slots](large-write-throttles-all-slots.md)
- [Repeating a handed-off migration deleted its keys on both shards](later-migration-discards-handoff.md)
- [A change stream under an import limit can reconnect in a loop (open)](limited-import-reconnects.md)
- [1,000 admitted migrations took their source down](many-migrations-stop-source.md)
- [A long transaction never committed while its slot moved back and forth](migrations-starve-long-transaction.md)
- [A niced process made a migration refuse the writes of a closed loop with think time](nice-time-refuses-closed-loop.md)
- [An import without an export kept the only copy of its slots unserved](orphaned-import-blocks-reclaim.md)
- [A pause of the destination's leader counts as divergence (open)](paused-destination-counts-as-divergence.md)
- [A migration to a destination with rounds of a second never reached its cutover](progress-resets-ack-timeout.md)
- [A cutover stalled a job queue for seconds if thousands of workers waited on its key](queue-workers-stall-cutover.md)
- [A relayed subscription received messages out of order, or after a gap](relayed-subscription-mixes-sources.md)
- [A relayed subscription had a gap after its slot had left and returned](relayed-subscription-outlives-two-cutovers.md)
- [A removed destination discarded an import that had been handed off](removed-destination-discards-handoff.md)
- [A resent `FLUSHALL` succeeds although a moved slot keeps its keys (open)](resent-flushall-hides-moved-slot.md)
- [The log that a migration retained filled the source's disks](retained-log-fills-source.md)
- [A survivor served its old copy of a slot that had left and returned](returned-slot-served-from-old-copy.md)
- [A migration that reused an ID made the first one hand off without its keys](reused-migration-id.md)
- [`SCAN` and `KEYS` on the new owner omitted a slot between `Handoff` and `Activate`](scan-omits-slot-before-activate.md)
- [Importing scattered slots stopped all writes of the destination](scattered-slots-stall-destination.md)
- [A shutdown could delete the staged tables of entries that were still in the log](shutdown-deletes-staged-tables.md)
- [`slotkv migrate` hung while a leader could not reach the controllers](silent-leader-blocks-migration.md)
- [Migrations failed on disks whose syncs take 200 ms or more](slow-disks-fail-migrations.md)
- [`FLUSHALL` missed a moved slot without an error if its calls were over 5 minutes apart, or clocks were skewed (partly fixed)](slow-flushall-misses-moved-slot.md)
- [A cutover paused for over 500 ms behind a partial backlog, or without a throttle](slow-source-prolongs-cutover.md)
- [The sort of one large value blocked the ordered reads of its slot](sort-blocks-ordered-reads-of-slot.md)
- [`DBSIZE` and `SCAN` failed on a migration's destination while the source elected a leader](source-election-fails-scan.md)
- [The tables of ended imports filled the disk](staged-tables-accumulate.md)
- [A migration did not roll back if the source's reads stalled and no follower could take over](stalled-estimate-blocks-rollback.md)
- [A source whose reads stalled did not roll back after a change of leader](stalled-new-leader-blocks-rollback.md)
- [A migration neither progressed nor rolled back while the source leader's store stalled](stalled-read-keeps-migration-connecting.md)
- [A scan of one tag ended early if its slot moved and the source restarted](started-tag-scan-ends-after-restart.md)
- [A starting node reported the slots of its own shard as empty](starting-node-reports-empty-slot.md)
- [A starting node reported a slot as empty that had moved to its shard while it was stopped](starting-node-reports-imported-slot-empty.md)
- [`KEYS` of one tag returned a part of its keys at a cutover](tag-keys-is-partial-at-cutover.md)
- [`SCAN` of one hash tag was empty on the former owner of its slot (partly fixed)](tag-scan-on-former-owner.md)
- [An occasional large write started a throttle of a few writes per second](throttle-from-one-sample.md)
- [A new leader took the snapshot's rate during an outage for the destination's capacity](throttle-from-outage-rate.md)
- [A throttle outlived its cause](throttle-never-ends.md)
- [The default throttle stalled the writes to a hot slot for 10 s](throttle-stalls-writes.md)
- [The TLS handshakes of redirected clients stalled the destination](tls-handshakes-stall-destination.md)
- [Tracked keys prolonged a cutover and stopped the writes of all slots](tracked-keys-prolong-cutover.md)
