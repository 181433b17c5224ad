# The state of the bugs of 0.3.0

This is their state in 0.4.0. The changelog lists later fixes, and the README what remains.

The IDs are those of the list that testers made for 0.3.0 (6f8b9cf). Each state follows the linked entries; the old reproductions were not all rerun for this page.
"Tried without success" needs a recorded attempt, and "shown to be impossible" a recorded argument, which for a client's fault covers only changes of the server.
An entry names its script in `test/knownbugs`, if it has one. [The index](README.md#bugs) also lists the later bugs that are fixed.

## Listed bugs that are fixed

Further links of a row are its other causes. Some fixes have [limits](#limits-of-fixes-without-a-script).

- **A, crashes and lost writes in plain use:**
  [A1](bugs/replication/uncommitted-log-base.md), [A2](bugs/commands/linsert-reads-released-buffer.md), [A4](bugs/transactions/refused-watch-leaves-exec-valid.md), [A5](bugs/requests/starting-node-serves-empty-map.md),
  [A6](bugs/transactions/closed-tls-client-still-pops.md), [A7](bugs/storage/short-table-read-in-excise.md), [A8](bugs/scripts/script-corrupts-pooled-interpreter.md), [A9](bugs/scripts/coroutine-error-crashes-node.md) ([2](bugs/commands/command-panic-ends-node.md)),
  [A10](bugs/requests/follower-read-runs-write-path.md), [A11](bugs/scripts/wait-in-script-crashes-follower.md), [A12](bugs/clients/owner-redirects-busy-connection.md), [A13](bugs/migration/imported-scripts-hang-destination.md),
  [A14](bugs/transactions/tracked-keys-take-watch-memory.md), [A15](bugs/operation/closed-log-pipe.md), [A16](bugs/transactions/once-retry-refused-on-full-disk.md).
- **E, replicas, recovery and controllers:**
  [E2](bugs/replication/rejoins-leave-one-voter.md), [E3](bugs/replication/damage-passes-for-torn-tail.md), [E4](bugs/replication/reused-shutdown-proof.md) ([2](bugs/replication/majority-waits-after-clean-stop.md)), [E6](bugs/recovery/forced-recovery-overrides-majority.md),
  [E7](bugs/recovery/forced-recovery-of-empty-replica.md) ([2](bugs/recovery/forced-recovery-without-imported-tables.md), [3](bugs/recovery/forced-recovery-discards-newer-store.md)), [E8](bugs/replication/old-disk-never-finds-new-peers.md), [E9](bugs/migration/reused-migration-id.md), [E10](bugs/controllers/reused-shard-id.md),
  [E11](bugs/migration/later-migration-discards-handoff.md), [E13](bugs/replication/superseded-store-passes-for-snapshot.md), [E14](bugs/storage/damaged-large-block-hangs.md), [E15](bugs/replication/intact-replica-gives-up-vote.md),
  [E16](bugs/replication/duplicate-peer-address.md) ([2](bugs/replication/second-process-evicts-member.md)), [E17](bugs/recovery/copied-controllers.md), [E18](bugs/controllers/foreign-controller-hides-majority.md), [E19](bugs/replication/marker-of-deleted-cluster.md),
  [E20](bugs/requests/half-open-link-stops-follower-reads.md), [E21](bugs/requests/stream-outlives-replica.md), [E22](bugs/recovery/no-repair-after-forced-recovery.md) ([2](bugs/controllers/repair-chooses-unreachable-spare.md), [3](bugs/upgrades/shard-remove-during-upgrade.md)), [E23](bugs/controllers/repair-shares-machine.md) ([2](bugs/controllers/topology-shard-in-one-zone.md)),
  [E24](bugs/controllers/double-stop-reservation.md) ([2](bugs/controllers/stop-reservation-ends-early.md), [3](bugs/controllers/stop-reservation-clock-skew.md), [4](bugs/controllers/stop-check-omits-controller.md)), [E25](bugs/replication/stalled-follower-looks-healthy.md) ([2](bugs/controllers/direct-status-omits-full-disk.md), [3](bugs/controllers/status-passes-with-unserved-slots.md), [4](bugs/controllers/status-omits-unlisted-controllers.md)), [E26](bugs/operation/paused-seed.md), [E27](bugs/controllers/topology-machine-cannot-join.md),
  [E28](bugs/migration/export-never-purged.md), [E29](bugs/replication/incomplete-leader-hangs.md).
- **F, backups, imports and upgrades:**
  [F1](bugs/backup/restore-space-estimate.md), [F2](bugs/backup/delayed-restore-request.md) ([2](bugs/backup/restore-cancel-overtakes-fence.md)), [F3](bugs/backup/repeated-restore-deletes-writes.md), [F4](bugs/backup/prune-deletes-completed-backup.md) ([2](bugs/backup/prune-counts-link.md), [3](bugs/storage/manifest-without-checksum.md), [4](bugs/backup/proxy-404-taken-for-missing-object.md), [5](bugs/backup/prune-trusts-backup-time.md)),
  [F5](bugs/import/importer-writes-after-its-end.md) ([2](bugs/import/old-importer-releases-next-import.md)), [F6](bugs/import/finish-trusts-saved-comparison.md) ([2](bugs/import/finish-misses-writes-after-comparison.md), [3](bugs/import/finish-with-superseded-primary.md), [4](bugs/import/finish-ignores-deletions.md)), [F8](bugs/import/file-import-skips-flushed-file.md) ([2](bugs/import/delayed-requests-of-file-import.md)), [F9](bugs/import/export-uses-local-clock.md),
  [F10](bugs/backup/restore-into-old-release.md) ([2](bugs/backup/old-command-mislabels-backup.md)), [F11](bugs/backup/replayed-backup-marker.md), [F13](bugs/import/large-elements-block-finish.md), [F14](bugs/import/import-with-full-directory.md) ([2](bugs/import/source-with-null-endpoints.md)),
  [F15](bugs/upgrades/streams-refused-after-upgrade.md) ([2](bugs/upgrades/return-after-inferred-version.md)), [F16](bugs/import/dumped-stream-crashes-other-servers.md) ([2](bugs/import/portable-export-with-shebang-script.md), [3](bugs/import/dump-of-hash-without-remaining-expiry.md), [4](bugs/import/export-includes-staged-stream.md)), [F17](bugs/backup/verify-after-upgrade.md), [F18](bugs/backup/restore-waits-for-silent-leader.md),
  [F19](bugs/backup/silent-s3-request.md) ([2](bugs/backup/s3-outage-at-start.md)), [F20](bugs/backup/base-through-foreign-link.md), [F21](bugs/upgrades/status-omits-old-shard.md), [F22](bugs/import/source-shutdown-waits-for-snapshot.md) ([2](bugs/import/file-import-memory-with-large-elements.md)),
  [F23](bugs/transactions/once-token-through-another-server.md).
- **G, commands and clients:**
  [G1](bugs/commands/hash-fields-lost-after-clock-step.md), [G3](bugs/clients/phpredis-reads-refusal-as-missing-key.md), [G5](bugs/commands/failed-command-corrupts-key-count.md), [G7](bugs/commands/keys-lists-part-of-large-transaction.md),
  [G8](bugs/requests/tracking-misses-script-reads.md) ([2](bugs/requests/cached-read-misses-own-write.md)), [G9](bugs/requests/messages-out-of-order.md) ([2](bugs/requests/stalled-subscriber-misses-messages.md)), [G11](bugs/transactions/blocked-client-is-overtaken.md), [G12](bugs/requests/follower-ttl-too-low.md),
  [G13](bugs/transactions/watch-aborts-at-former-field-expiry.md), [G14](bugs/transactions/once-in-multi-stores-null.md), [G16](bugs/clients/ioredis-subscriber-reads-stale-map.md) ([2](bugs/clients/go-redis-subscriber-on-follower.md)), [G17](bugs/requests/isolated-follower-refuses-reads.md),
  [G18](bugs/clients/rollback-breaks-ioredis-scripts.md) ([2](bugs/transactions/watch-in-another-slot.md)), [G19](bugs/clients/stop-fails-forwarded-transactions.md) ([2](bugs/clients/dropped-transaction-not-forwarded.md)), [G21](bugs/scripts/pause-counts-against-script-time-limit.md) ([2](bugs/scripts/script-in-use-on-follower-is-evicted.md)), [G22](bugs/commands/list-edit-meets-write-limit.md) ([2](bugs/commands/range-removal-meets-write-limit.md)).
- **H, stalls and exhausted resources:**
  [H1](bugs/migration/scattered-slots-stall-destination.md), [H2](bugs/migration/retained-log-fills-source.md), [H3](bugs/migration/throttle-from-one-sample.md) ([2](bugs/commands/divergence-of-large-writes.md), [3](bugs/migration/throttle-never-ends.md)), [H4](bugs/migration/tracked-keys-prolong-cutover.md) ([2](bugs/clients/large-writes-redirected-to-self.md)),
  [H5](bugs/migration/many-migrations-stop-source.md), [H6](bugs/storage/multi-entry-write-exhausts-disk-reserve.md) ([2](bugs/storage/spop-exhausts-disk-reserve.md)), [H7](bugs/storage/overwritten-values-fill-disk.md) ([2](bugs/storage/queue-garbage-grows.md), [3](bugs/replication/tables-kept-for-dead-follower.md)), [H8](bugs/commands/large-writes-stop-expiry.md) ([2](bugs/commands/busy-tag-throttles-expiring-writes.md)),
  [H9](bugs/requests/tls-handshake-memory.md), [H10](bugs/requests/channel-pattern-hangs-leader.md) ([2](bugs/scripts/script-exceeds-time-limit.md), [3](bugs/scripts/script-exceeds-memory-limit.md)), [H11](bugs/backup/slowlog-keeps-s3-credentials.md) ([2](bugs/operation/concurrent-users-edits.md)), [H12](bugs/requests/relayed-calls-have-no-bound.md),
  [H13](bugs/requests/stalled-uploads-delay-large-requests.md), [H14](bugs/operation/stalled-log-pipe.md), [H15](bugs/storage/inode-exhaustion.md) ([2](bugs/storage/no-hard-links.md), [3](bugs/storage/file-system-without-size.md)), [H16](bugs/requests/waits-fill-a-scheduler-class.md) ([2](bugs/requests/keyless-class-stalls-ping.md)),
  [H17](bugs/requests/idle-tls-connection-memory.md) ([2](bugs/transactions/watch-tables-keep-their-memory.md), [3](bugs/requests/unmetered-server-commands.md), [4](bugs/commands/sort-holds-sorted-set.md)), [H18](bugs/controllers/drain-without-destination.md) ([2](bugs/controllers/plan-by-bytes-diverges.md), [3](bugs/controllers/copying-plan-cancelled.md)), [H19](bugs/transactions/once-waiters-all-wake.md) ([2](bugs/requests/channel-named-like-key.md)), [H20](bugs/operation/reload-accepts-server-only-certificate.md).
- **J, from the journal and CI:**
  [J1](bugs/recovery/forced-recovery-overrides-majority.md), [J3](bugs/migration/reused-migration-id.md) ([2](bugs/controllers/reused-shard-id.md)), [J4](bugs/replication/majority-waits-after-clean-stop.md), [J6](bugs/replication/intact-replica-gives-up-vote.md),
  [J10](bugs/controllers/stop-reservation-ends-early.md) ([2](bugs/controllers/unreserved-stop-checks-both-pass.md)), [J11](bugs/transactions/blocked-client-is-overtaken.md), [J13](bugs/import/dumped-stream-crashes-other-servers.md) ([2](bugs/transactions/once-token-through-another-server.md)), [J21](bugs/storage/start-waits-for-compactions.md),
  [J23](bugs/requests/streamed-element-is-not-charged.md) ([2](bugs/scripts/script-exceeds-memory-limit.md)), [J24](bugs/requests/slow-transaction-loses-lease.md), [J26](bugs/storage/foreign-writer-takes-ballast.md) ([2](bugs/migration/admission-ignores-shared-disk.md)), [J28](bugs/clients/leader-without-quorum-redirects-to-itself.md),
  [J29](bugs/requests/keyless-class-stalls-ping.md).

## The other listed bugs

| ID | Bug | State | What remains |
| --- | --- | --- | --- |
| A3 | [A redirect drops `WATCH`](bugs/clients/redirect-drops-watch.md) | partly fixed | [A watch of over a minute](bugs/transactions/old-watch-counts-as-abandoned.md), and [some reads from followers](bugs/clients/follower-redirect-drops-watch.md). |
| A17 | [`ONCE` applies twice](bugs/transactions/once-token-expires-before-commit.md) | partly fixed | [A commit that outlasts the TTL by 60 s](bugs/transactions/once-token-expires-at-takeover.md). |
| E1 | [A former directory counts as current](bugs/recovery/former-directory-keeps-proof.md) | partly fixed | [After `trust-disks`, without a controller](bugs/recovery/former-directory-after-trust-disks.md): shown to be impossible. |
| E5 | [A forced recovery gives slots two owners](bugs/recovery/recovered-shard-owns-wrong-slots.md) | partly fixed | [A survivor that reaches no informed node](bugs/recovery/survivor-without-controllers.md). |
| E12, J2 | [Two groups serve after a forced recovery](bugs/recovery/two-forced-survivors.md) | partly fixed | [An isolated old majority](bugs/recovery/old-majority-after-forced-recovery.md): shown to be impossible. |
| F7 | [`import release` omits writes](bugs/import/release-drops-received-writes.md) | partly fixed | [A slot that moved after the last poll](bugs/import/release-omits-moved-slot.md). |
| F12 | [A consumer group's lag is wrong after an import](bugs/import/group-lag-after-import.md) | partly fixed | After `import release`. No script. |
| G2 | [Client timeouts lose popped elements](bugs/transactions/recommended-timeouts-lose-elements.md) | shown to be impossible | Only the manual's advice has changed. |
| G4 | [An ioredis pipeline is reordered](bugs/clients/pipeline-read-overtakes-write.md) | partly fixed | [At a cutover](bugs/clients/read-overtakes-write-in-long-pipeline.md) and [at a leader's stop](bugs/requests/read-overtakes-write-at-leader-stop.md): tried without success. |
| G6 | [`FLUSHALL` misses a moving slot](bugs/migration/flushall-skips-moving-slot.md) | partly fixed | [Three lost replies](bugs/migration/resent-flushall-hides-moved-slot.md): tried without success. [Calls 5 minutes apart, and upgrades](bugs/migration/flushall-forgotten-after-failover.md): not attempted. |
| G10, J12 | [Lua](bugs/scripts/lua-base-functions-differ.md) and [commands](bugs/transactions/own-xack-aborts-watch.md) differ from Valkey | partly fixed | [`#`](bugs/scripts/lua-layouts-exceed-limits.md) and [`next`](bugs/scripts/lua-next-rejects-nil-key.md) after many tables, [`math`](lua-math-and-length.md), [`LIMIT` in a shrunk set](bugs/commands/negative-limit-offset.md), and another client's `XACK`. |
| G15 | [A leader notice breaks `useReplicas`](bugs/clients/leader-notice-breaks-replica-reads.md) | partly fixed | A client with an unwritten command, by its source. No script. |
| G20 | [Cached reads loop](bugs/requests/cached-follower-reads-loop.md), and ioredis misroutes `ONCE` | partly fixed | [The latter](bugs/clients/ioredis-sends-once-to-random-shard.md): tried without success. |
| J5 | [A reboot beside a dead machine stops a shard](bugs/replication/reboot-beside-dead-machine.md) | shown to be impossible | It [now applies to a clean reboot too](bugs/replication/reused-shutdown-proof.md). |
| J7 | [A salvage retries forever](bugs/storage/salvage-of-damaged-records.md) | partly fixed | Several changed bits in the MANIFEST: tried without success. In the checkpoint record: only reasoned about. |
| J8 | [Damage from older releases goes unnoticed](bugs/upgrades/damage-from-older-releases.md) | partly fixed | [Two cases of a truncated MANIFEST](bugs/backup/truncated-manifest-undoes-unmarked-restore.md). No script. |
| J9 | [The source counts the importer as a replica](bugs/import/importer-counts-as-replica.md) | partly fixed | A setting enabled during the import: tried without success. [`WAIT` of a client without writes](import-safety.md#harm-to-the-source). The [needless snapshot](import-and-export.md) was not reproduced. |
| J14 | [A script stays on the source at a cutover](script-hold.md) | not reproduced | It did not show in 188 migrations of 0.3.0. |
| J15 | [Writes take seconds while a hot slot moves](bugs/controllers/move-without-spare-cpu-delays-writes.md) | tried without success | It shows without spare CPU time. Only a slower copy was tried. |
| J16 | [Refusals take 2.4 s while an overloaded slot moves](check-of-unexplained-stalls.md) | not reproduced | They took up to 0.8 s, and writes 0.9 s; see J19. |
| J17 | [Writes take 1.6 s in an event](check-of-unexplained-stalls.md) | not reproduced | One run. Steal time and 240 shards were not tried. |
| J18 | [The throttle delays writes and misses connections](bugs/migration/throttle-stalls-writes.md) | partly fixed | [A new leader measures again](bugs/migration/throttle-from-outage-rate.md). Keeping the state was not attempted. |
| J19 | [Overload delays replies](bugs/requests/overload-delays-replies.md) | partly fixed | Thousands of connections that resend at once: tried without success. |
| J20 | [Writes take 10 s after a power loss](bugs/clients/starting-leader-redirects-to-itself.md) | partly fixed | A request to the dead machine [waits for its client's timeout](check-of-unexplained-stalls.md). |
| J22 | [Four failures that were seen once](check-of-unexplained-stalls.md) | not reproduced | G21 may explain the `ERR`. |
| J25 | Three stalls with large values | partly fixed | Not attempted: [a mass expiry in a transaction](bugs/commands/expired-fields-block-tag.md), [a field of 32 MB](staged-transactions.md#not-solved) (no script), and [a scattered load](sorted-set-runs.md). |
| J27 | [Stock clients stay on a failed node](bugs/clients/clients-stay-on-a-failed-node.md) | shown to be impossible | They do so with Valkey too. |
| J30 | [Unchecked histories](bugs/tests/simulation-passes-unchecked-histories.md) and [loosened tests](flaky-tests.md#loosened-tests-restored) | fixed | The test of a removed rule for speed was not restored. |
| J31 | [A test of unreleased work timed out](flaky-tests.md#a-third-rejection-a-stream-of-cluster-wide-messages) | not reproduced in the product | Its cause is in code that the product does not have. |

## Later bugs that are open

| State | Bugs |
| --- | --- |
| Partly fixed: lost writes | [node-redis relocates a watched transaction](bugs/clients/relocated-transaction-passes-guard.md) or [a `FLUSHALL`](bugs/clients/leader-notice-relocates-shard-commands.md); [go-redis skips the callback of `Watch`](bugs/clients/go-redis-watch-skips-callback.md); [a prune deletes the backup of a read-only restore](bugs/backup/prune-deletes-backup-of-read-only-restore.md); [ioredis drops `WATCH` after two quick leader changes](bugs/replication/node-leads-during-its-stop.md) |
| Partly fixed: wrong answers | [a tag's `SCAN` on its former owner](bugs/migration/tag-scan-on-former-owner.md); [ioredis reorders after a kill](bugs/clients/ioredis-reorders-pipeline-after-kill.md); [a blocked client is overtaken during an upgrade](bugs/clients/forwarded-pipeline-overtakes-blocked-client.md); [phpredis and an unknown outcome](bugs/clients/phpredis-reads-refused-write-as-result.md); [the order of woken clients that wait for memory](bugs/transactions/starved-leader-ignores-push-order.md); [scores of -0](bugs/commands/negative-zero-score.md); [digits of a script's numbers](bugs/upgrades/upgrade-changes-numeric-members.md) |
| Partly fixed: outages | [a rebuild that repeats](bugs/replication/rebuild-outlasts-retained-log.md); [redirects to a leader that failed with a controller](bugs/clients/redirect-to-failed-machine.md); [a request on a stalled disk](bugs/requests/stalled-former-leader-is-silent.md); [node-redis hangs after a stop](bugs/clients/node-redis-hangs-after-leader-stop.md); [a transaction in a mixed pipeline](bugs/clients/transaction-after-forwarded-write-fails.md) |
| Tried without success | [phpredis drops `WATCH` between two handovers, or at a later cutover](bugs/clients/phpredis-watches-on-new-leader.md); [a slow forwarded command](bugs/clients/slow-forwarded-command-times-out.md); [`ONCE` of phpredis after a cutover](bugs/clients/phpredis-once-fails-after-cutover.md); [long key names](bugs/requests/long-key-names-exceed-memory.md); [short scripts that overload a slot](bugs/requests/short-scripts-wait-for-seconds.md); [node-redis fails commands at a handover](bugs/clients/node-redis-fails-commands-at-handover.md); [phpredis crashes after two redirects](bugs/clients/two-redirects-crash-phpredis.md) |
| Shown to be impossible | [clients drop `WATCH` by themselves](bugs/transactions/clients-drop-watch-by-themselves.md), also [in a finalizer of redis-py](bugs/clients/redis-py-closes-watching-pipeline.md); [threads of redis-py](bugs/clients/redis-py-threads-reorder-pipeline.md) and [reads from followers](bugs/clients/replica-reads-reorder-pipeline.md) reorder pipelines; [redis-py stays on a paused leader](bugs/clients/redis-py-transactions-stay-on-paused-leader.md) |
| Not attempted | [node-redis resends a transaction last](bugs/clients/node-redis-resends-transaction-last.md) |
| Not attempted; the cost of another fix | a pipeline that pauses passes [a throttled](bugs/clients/paused-pipeline-overtakes-throttled-write.md) or [a redirected write](bugs/clients/old-redirect-stops-forwarding.md); an abandoned watch [reorders pipelines](bugs/clients/abandoned-watch-reorders-pipeline.md) and [delays or refuses commands](bugs/transactions/backlog-drops-watch.md) |

## Limits of fixes without a script

These entries state a case that their fix does not cover. None has a script, and most were not run.

| Kind | Cases |
| --- | --- |
| A lost `WATCH` | [node-redis after a relocated command, on another slot than its transaction's](bugs/clients/relocated-exec-ends-another-watch.md) |
| Earlier releases | a restore on a leader of 0.3.0 accepts [a delayed request](bugs/backup/delayed-restore-request.md) and [misses another restore](bugs/backup/restore-blames-another-after-upgrade.md); [a return to 0.1.0 through 0.3.0](bugs/upgrades/return-after-inferred-version.md); [`shard remove` of an old command](bugs/upgrades/shard-remove-during-upgrade.md); [a shard that an old release retired](bugs/controllers/removed-shard-replica-is-not-released.md); [a first start without inodes](bugs/upgrades/upgrade-fails-without-inodes.md) |
| Unknown outcomes, which the manual permits | [a timeout without a close](bugs/clients/closed-connection-is-forwarded.md); a client that is [busy](bugs/clients/stop-resets-busy-ioredis.md) or [reads slowly](bugs/requests/stop-truncates-reply.md) for over 3 s at a stop |
| Disks | [an imported table whose copies cannot be combined](bugs/storage/damaged-import-is-not-salvaged.md); [a log that loses its last segment and the record of it](bugs/replication/deleted-last-segment-is-trusted.md); [a script exceeds its time on a slow disk](bugs/scripts/pause-counts-against-script-time-limit.md); [a stalled export without a successor](bugs/migration/stalled-read-keeps-migration-connecting.md); [a program that takes all freed space](bugs/storage/foreign-writer-takes-ballast.md); [a prune that can create no file](bugs/backup/prune-fails-on-full-disk.md); garbage on [small disks](bugs/storage/overwrites-outlast-postponed-compaction.md) and of [transactions near 64 MB](bugs/storage/queue-garbage-grows.md) |
| Memory and crashes | [`OOM` for millions of computed elements](bugs/requests/largest-transaction-exceeds-default-memory.md); [`CLIENT LIST` and `SLOWLOG GET` are not charged](bugs/requests/unmetered-server-commands.md); [a panic below the store is fatal](bugs/commands/command-panic-ends-node.md) |
| Delays and refusals | [a silent change stream](bugs/import/import-delay-hides-failover.md); [a silent leader during a repair](bugs/controllers/silent-leader-during-repair.md); [a shard that reaches no controller](bugs/migration/silent-leader-blocks-migration.md); [a transaction of over 60 s at a cutover](bugs/migration/migrations-starve-long-transaction.md); [the tags beside a throttled large write](bugs/migration/large-write-throttles-all-slots.md); [scripts behind woken commands](bugs/transactions/woken-commands-stall-other-keys.md); [commands behind thousands of served waiters](bugs/transactions/timeouts-during-a-batch-stall-key.md); [slow TLS handshakes](bugs/requests/stalled-large-tls-handshakes.md); [go-redis subscribers beyond 16 streams](bugs/clients/go-redis-subscriber-silent-after-cutover.md); [one needless rebuild of the controllers](bugs/recovery/forced-recovery-rebuilds-controllers.md) |
| Reports | [phpredis returns `false` for a refused `ONCE`](bugs/clients/phpredis-returns-false-for-refused-write.md); [a bad link of an idle shard](bugs/replication/stalled-replica-looks-healthy.md); [errors inside `EXEC` are not counted](bugs/requests/unavailable-replies-are-not-counted.md); [`SPUBLISH` counts a subscription that is ending](bugs/migration/relayed-subscription-mixes-sources.md) |

# The state of the bugs of 0.5.0

The IDs are those of the list that testers made for e90286d8. The README describes what remains.

| State | Rows |
| --- | --- |
| Fixed | DA1 to DA11; RT1 to RT6, RT9, RT10, RT12 to RT18; SE1 to SE11; AR1 to AR16; PS1 to PS10; OP1 to OP6, OP8 to OP12; OV1, OV2; RF3, RF4, RF6; K26, K27, K33, K41, K42, K50, K51, K55, K70 |
| Partly fixed | DA12 (`WAIT`, and through a router `SCRIPT LOAD` and `INFO`), RT7 (not a key that is refilled), RT8 (within one router), RT11 (not all slow pipelines), RT19 (100,000 watched keys), OP7 (not the first shards), OV3 (not one slow commit); K13, K23, K24, K31, K43, K45, K48, K53, K54, K56 to K58, K61, K65, K68, K69, K73, K76, K77, K86, K93 (through routers, two attempts failed), K95, K96 |
| Partly fixed, and measured on one machine only | RF1 and K92 ([the runs](zone-loss.md)), RF2 |
| Partly fixed, and the rest has an argument | K10 to K12, K15, K16, K19, K22, K44, K90 |
| Tried without success | K9, K39, K47, K59, K75, K81, K88, K94, K98; parts of K75, K88 and K98 are only argued or not attempted |
| Has an argument only | K30, K36, K46, K49, K74, K78, K87, K89, K91 |
| Has an attempt or argument from before 0.5.0 | K1 to K8, K14, K17, K18, K20, K21, K25, K28, K29, K32, K34, K35, K37, K38, K40, K52, K60, K62 to K64, K71, K72, K79, K80, K82 to K85 |
| Not reproduced | K99 (its `OOM`; the abort at a cutover is argued), K102 (one of four sightings was tried again) |
| Explained | RF5: [a client library's timeout](flaky-tests.md#a-lock-that-waited-without-end). RF7: [one of four](withdrawn-work.md#its-failures). |
| Out of scope | RF8, K66, K67, K97, K100, K101 |

"Fixed" means that the row's scripts, or its tests if it has none, pass. The entries state narrower limits that remain, as for DA5 below cluster version 6, AR12 above a round trip of 1 s, and OV1 before a stream's first late reply.

The 144 scripts of DA, RT, SE, AR, PS and OP ran on f2b56099 and 4bb2b7e2, and their controls, which all passed, only on the former. With their triggers, 136 passed each time, that of DA12 failed, and seven passed as adapted copies:

| Scripts | Change | Checked independently |
| --- | --- | --- |
| Five with a wrong clock | The set-up reads `server_time_usec` of `INFO`, because `TIME` is now the clock of expiry. | yes |
| `dry_run_reports_no_keys_during_upgrade` | Its backup of a cluster below version 5 gets `--without-cut`. It passes because the dry run is refused. | yes |
| `some_commands_ignore_request_timeout` | A closed connection counts as the answer to `SUBSCRIBE` and `SSUBSCRIBE`, within the same time. | yes |

Of the scripts of e1a1a4f6 and 6f8b9cf, 208 passed on 4bb2b7e2, and one with a wrong clock as such a copy. Five fail as before: K8, K14, K60, K79 and K83. That of TLS handshakes had once exceeded its 320 MiB by 1 MiB, at a load of 150.
Of those for 0.1.0 and 0.2.0, none showed its bug, but 13 have an outdated set-up. Ten of these passed as copies that nobody has checked, without one probe of the peer port. `overload_collapse` was not run.

## Later finds

These are the entries that were added after e90286d8, including those that a review made for a row above. **Every such entry that this table does not link is fixed**, at the cost that it states.
Where a part remains, the link names that part, and the state is that part's. "Not attempted, for a recorded reason" means that a fix is conceivable, and that the entry says why it was not built. No later find is out of scope.
The other known issues of the README are remainders of the rows above. [The tests' report](check-of-0.6.0-fixes.md) also has leads, which nobody has confirmed.

| State | What remains | Entries |
| --- | --- | --- |
| Tried without success | the whole bug | [a router's stop fails a blocking command](bugs/requests/stop-fails-blocking-command.md); [a large result is lost with its leader](bugs/requests/large-result-is-lost-with-its-leader.md); [late messages change their order](bugs/requests/late-script-messages-lose-their-order.md); [a routed pipeline reorders slots](bugs/requests/routed-pipeline-reorders-slots.md); [a request waits for a stalled disk](bugs/requests/stalled-request-gets-no-reply.md); [a mixed pipeline of ioredis fails](bugs/clients/mixed-pipeline-of-ioredis-fails.md) |
| Tried without success | a part | [replies on a very slow link](bugs/requests/reply-window-ignores-slow-link.md); [woken clients at a failover](bugs/transactions/cutover-reorders-woken-clients.md); [a late reply after the link slows down](bugs/requests/queued-replies-apply-writes-twice.md); [a damaged segment stays listed](bugs/backup/damaged-base-blocks-its-times.md); [results above a router's memory](bugs/requests/results-above-client-memory-are-lost.md); [large reads starve each other](bugs/requests/large-transfers-starve-each-other.md); [a restart after all users are revoked](bugs/requests/revocation-fails-router-restart.md); [handovers on a nearly full core](bugs/replication/overload-causes-handovers.md) |
| Shown to be impossible | the whole bug | [old disks without a trace](bugs/replication/old-disks-that-leave-no-trace.md); [gaps of a required watch](bugs/transactions/gaps-of-a-required-watch.md); [a resent transaction gets null](bugs/transactions/resent-watched-transaction-gets-null.md); [a long go-redis pipeline is refused](bugs/requests/long-go-redis-pipeline-is-refused.md); [a long script is refused at a failover](bugs/requests/script-is-refused-at-a-failover.md) |
| Shown to be impossible | a part | [an isolated survivor](bugs/recovery/survivor-misses-added-shard.md); [the only store serves unverified](bugs/storage/unverified-leader-serves-beside-other-stores.md); [expiry without a confirmed clock](bugs/commands/wrong-leader-clock-expires-keys.md); [a restore under wrong clocks](bugs/backup/restore-of-inexact-time.md); [an undo that is damaged after its check](bugs/backup/undo-is-not-verified.md); [`ONCE` without its token](bugs/transactions/expire-ends-token-before-deadline.md); [a long write is resent](bugs/requests/short-script-extends-the-deadline.md); [a go-redis pipeline near its timeout](bugs/requests/outage-pushes-pipeline-past-timeout.md); [a slow `FLUSHALL` after an earlier one](bugs/migration/slow-flushall-misses-moved-slot.md); [a transaction after a failed `WATCH`](bugs/transactions/refused-watch-fails-unrelated-transaction.md); [a router's only seed is foreign](bugs/requests/restarted-router-joins-other-cluster.md); [false routers](bugs/operation/false-routers-in-status.md); [a source that reaches no controller](bugs/migration/stalled-estimate-blocks-rollback.md); [one slow commit at a cutover](bugs/migration/slow-source-prolongs-cutover.md); [a repair beside a stuck move](bugs/replication/stuck-move-blocks-repair.md); [a starved router](bugs/requests/congestion-limit-collapses-starved-router.md) |
| Not attempted, for a recorded reason | the whole bug | [a direct subscriber misses messages](bugs/clients/direct-subscriber-misses-messages-at-cutover.md); [a script's message passes its pipeline](bugs/requests/script-message-passes-its-pipeline.md); [a first shard waits for a dead node](bugs/controllers/first-shard-waits-for-dead-node.md); [all replicas wait for their comparison](bugs/upgrades/all-replicas-wait-for-comparison.md) |
| Not attempted, for a recorded reason | a part | [the undo of a tag with many keys](bugs/backup/undo-of-tag-with-many-keys-is-refused.md); [a gap during a restore of tags](bugs/backup/undo-of-tags-omits-writes-during-check.md); [many routers](bugs/requests/routers-multiply-reply-window.md); [several routers on a slow link](bugs/requests/reply-window-ignores-slow-link.md); [a lock in another slot than its cached keys](bugs/requests/lock-reply-passes-invalidation.md); [a refilled key](bugs/requests/cross-slot-pop-inverts-slots.md); [a push through another router](bugs/requests/push-passes-waits-at-cutover.md); [over 100,000 watched keys](bugs/requests/router-limits-watched-keys.md); [commands without keys in `MULTI`](bugs/commands/wait-aborts-a-transaction.md) |
| Not attempted | the whole bug | [a limited import reconnects](bugs/migration/limited-import-reconnects.md); [a pause counts as divergence](bugs/migration/paused-destination-counts-as-divergence.md); [alternating keys of a pop](bugs/requests/alternating-keys-exhaust-watch-memory.md); [many keys exceed a router's memory](bugs/requests/many-keys-exceed-router-memory.md); [`TIME` beside a hung shard](bugs/commands/time-fails-with-hung-shard.md); [restored controllers elect no leader](bugs/recovery/restored-controllers-elect-no-leader.md) |
| Not attempted | a part: losses and wrong answers | [a restart of the log's last holder](bugs/backup/approved-stop-discards-unarchived-log.md); [a gap behind a survivor's slow clock](bugs/backup/reactivated-import-hides-gap.md); [uploads on a saturated link](bugs/requests/shared-upload-extends-deadline.md); [`DBSIZE` beside pausing nodes](bugs/requests/shard-timeouts-add-up.md); [a token that another server has rewritten](bugs/import/import-drops-deadline-of-token.md); [two damaged bases](bugs/backup/pruner-deletes-base-before-damaged-one.md); [required watches after a restore of tags](bugs/backup/restore-omits-required-watches.md); [a handover of a router without a valid user](bugs/operation/restart-without-user-accepts-other-cluster.md); [messages of a router that stops in an outage](bugs/requests/long-outage-reorders-script-messages.md); [a flushed script on an added shard](bugs/scripts/flush-misses-other-routers.md); [stops that appear as crashes](bugs/operation/cluster-down-looks-like-crashes.md); [a bad link under TLS](bugs/operation/link-check-misses-fault-with-tls.md) |
| Not attempted | a part: outages and limits | [the undo of a tag that grows during the check](bugs/backup/undo-of-large-tag-is-refused.md); [a cutover between two overloaded shards](bugs/migration/progress-resets-ack-timeout.md); [slow pipelines](bugs/requests/slow-pipeline-is-refused.md); [slow resubscriptions](bugs/requests/resubscription-of-shard-channels-never-ends.md); [a stream whose round trip grows](bugs/requests/distant-stream-stays-congested.md); [the first seconds of an overload](bugs/requests/overload-collapses-starved-shards.md); [the slowest routed refusals](bugs/requests/pipeline-waits-add-up.md); [a migration after a burst](bugs/migration/jitter-limits-backlog-after-burst.md); [a migration on busy processors](bugs/migration/nice-time-refuses-closed-loop.md); [a throttle with syncs of 100 ms](bugs/migration/cutover-throttles-converging-slot.md); [syncs of 1.5 s](bugs/migration/slow-disks-fail-migrations.md); [moves just after a zone's loss](bugs/controllers/plan-starts-moves-into-zone-loss.md); [a repair that needs several exchanges](bugs/controllers/repair-has-no-suitable-spare.md); [`replica replace` beside another transfer](bugs/controllers/repairs-fill-shared-disk.md); [`trust-disks` with an outdated seed](bugs/recovery/trust-disks-omits-new-controller.md); [a backup over a round trip of 1 s](bugs/backup/long-round-trip-fails-every-backup.md); [a slow replay of a large slot](bugs/backup/capped-list-stalls-restore.md); [a restore across two cluster versions](bugs/backup/version-of-one-shard-blocks-restores.md); [a flood of connections](bugs/requests/unauthenticated-connections-exclude-clients.md); [one of TLS handshakes](bugs/requests/trickling-tls-handshakes.md); [a script's garbage](bugs/requests/script-garbage-exceeds-memory.md); [copies of a read-only script](bugs/requests/script-bodies-exceed-transaction-limit.md) |
| Not attempted | a part, only with the processes or data of an earlier release | [a copy of a paused node](bugs/replication/marker-proves-copy-of-paused-node.md); [a zone with a quorum](bugs/replication/move-gives-one-zone-a-quorum.md); [the copy of an unverified store](bugs/storage/copy-confirms-unverified-store.md); [mixed histories in an archive](bugs/backup/returned-disks-mix-two-histories.md); [`--resume` after a restore of slots](bugs/backup/resume-reverts-later-restore-of-slots.md); [an incomplete base](bugs/backup/archive-lists-times-of-deleted-files.md); [a late refusal of a tag](bugs/backup/tag-with-many-keys-is-refused-late.md); [a pipeline behind a refused publication](bugs/requests/pipeline-passes-refused-publication.md); [an old role](bugs/requests/router-keeps-a-changed-role.md); [a published router ID](bugs/requests/read-only-user-fences-a-router.md) |
| Not reproduced | the whole bug | [one restore after `force-recovery` differed from a model](bugs/backup/restore-after-forced-recovery-differs.md) |
