# The state of the bugs of 0.3.0

The IDs are those of the list that testers made for 0.3.0 (6f8b9cf). Each state follows the linked entries; the old reproductions were not all rerun for this page.
"Tried without success" needs a recorded attempt, and "shown to be impossible" a recorded argument, which for a client's fault covers only changes of the server.
An entry names its script in `test/knownbugs`, if it has one. [The index](README.md#bugs) also lists the later bugs that are fixed.

## Listed bugs that are fixed

Further links of a row are its other causes. Some fixes have [limits](#limits-of-fixes-without-a-script).

- **A, crashes and lost writes in plain use:**
  [A1](bug-uncommitted-log-base.md), [A2](bug-linsert-reads-released-buffer.md), [A4](bug-refused-watch-leaves-exec-valid.md), [A5](bug-starting-node-serves-empty-map.md),
  [A6](bug-closed-tls-client-still-pops.md), [A7](bug-short-table-read-in-excise.md), [A8](bug-script-corrupts-pooled-interpreter.md), [A9](bug-coroutine-error-crashes-node.md) ([2](bug-command-panic-ends-node.md)),
  [A10](bug-follower-read-runs-write-path.md), [A11](bug-wait-in-script-crashes-follower.md), [A12](bug-owner-redirects-busy-connection.md), [A13](bug-imported-scripts-hang-destination.md),
  [A14](bug-tracked-keys-take-watch-memory.md), [A15](bug-closed-log-pipe.md), [A16](bug-once-retry-refused-on-full-disk.md).
- **E, replicas, recovery and controllers:**
  [E2](bug-rejoins-leave-one-voter.md), [E3](bug-damage-passes-for-torn-tail.md), [E4](bug-reused-shutdown-proof.md) ([2](bug-majority-waits-after-clean-stop.md)), [E6](bug-forced-recovery-overrides-majority.md),
  [E7](bug-forced-recovery-of-empty-replica.md) ([2](bug-forced-recovery-without-imported-tables.md), [3](bug-forced-recovery-discards-newer-store.md)), [E8](bug-old-disk-never-finds-new-peers.md), [E9](bug-reused-migration-id.md), [E10](bug-reused-shard-id.md),
  [E11](bug-later-migration-discards-handoff.md), [E13](bug-superseded-store-passes-for-snapshot.md), [E14](bug-damaged-large-block-hangs.md), [E15](bug-intact-replica-gives-up-vote.md),
  [E16](bug-duplicate-peer-address.md) ([2](bug-second-process-evicts-member.md)), [E17](bug-copied-controllers.md), [E18](bug-foreign-controller-hides-majority.md), [E19](bug-marker-of-deleted-cluster.md),
  [E20](bug-half-open-link-stops-follower-reads.md), [E21](bug-stream-outlives-replica.md), [E22](bug-no-repair-after-forced-recovery.md) ([2](bug-repair-chooses-unreachable-spare.md), [3](bug-shard-remove-during-upgrade.md)), [E23](bug-repair-shares-machine.md) ([2](bug-topology-shard-in-one-zone.md)),
  [E24](bug-double-stop-reservation.md) ([2](bug-stop-reservation-ends-early.md), [3](bug-stop-reservation-clock-skew.md), [4](bug-stop-check-omits-controller.md)), [E25](bug-stalled-follower-looks-healthy.md) ([2](bug-direct-status-omits-full-disk.md), [3](bug-status-passes-with-unserved-slots.md), [4](bug-status-omits-unlisted-controllers.md)), [E26](bug-paused-seed.md), [E27](bug-topology-machine-cannot-join.md),
  [E28](bug-export-never-purged.md), [E29](bug-incomplete-leader-hangs.md).
- **F, backups, imports and upgrades:**
  [F1](bug-restore-space-estimate.md), [F2](bug-delayed-restore-request.md) ([2](bug-restore-cancel-overtakes-fence.md)), [F3](bug-repeated-restore-deletes-writes.md), [F4](bug-prune-deletes-completed-backup.md) ([2](bug-prune-counts-link.md), [3](bug-manifest-without-checksum.md), [4](bug-proxy-404-taken-for-missing-object.md), [5](bug-prune-trusts-backup-time.md)),
  [F5](bug-importer-writes-after-its-end.md) ([2](bug-old-importer-releases-next-import.md)), [F6](bug-finish-trusts-saved-comparison.md) ([2](bug-finish-misses-writes-after-comparison.md), [3](bug-finish-with-superseded-primary.md), [4](bug-finish-ignores-deletions.md)), [F8](bug-file-import-skips-flushed-file.md) ([2](bug-delayed-requests-of-file-import.md)), [F9](bug-export-uses-local-clock.md),
  [F10](bug-restore-into-old-release.md) ([2](bug-old-command-mislabels-backup.md)), [F11](bug-replayed-backup-marker.md), [F13](bug-large-elements-block-finish.md), [F14](bug-import-with-full-directory.md) ([2](bug-source-with-null-endpoints.md)),
  [F15](bug-streams-refused-after-upgrade.md) ([2](bug-return-after-inferred-version.md)), [F16](bug-dumped-stream-crashes-other-servers.md) ([2](bug-portable-export-with-shebang-script.md), [3](bug-dump-of-hash-without-remaining-expiry.md), [4](bug-export-includes-staged-stream.md)), [F17](bug-verify-after-upgrade.md), [F18](bug-restore-waits-for-silent-leader.md),
  [F19](bug-silent-s3-request.md) ([2](bug-s3-outage-at-start.md)), [F20](bug-base-through-foreign-link.md), [F21](bug-status-omits-old-shard.md), [F22](bug-source-shutdown-waits-for-snapshot.md) ([2](bug-file-import-memory-with-large-elements.md)),
  [F23](bug-once-token-through-another-server.md).
- **G, commands and clients:**
  [G1](bug-hash-fields-lost-after-clock-step.md), [G3](bug-phpredis-reads-refusal-as-missing-key.md), [G5](bug-failed-command-corrupts-key-count.md), [G7](bug-keys-lists-part-of-large-transaction.md),
  [G8](bug-tracking-misses-script-reads.md) ([2](bug-cached-read-misses-own-write.md)), [G9](bug-messages-out-of-order.md) ([2](bug-stalled-subscriber-misses-messages.md)), [G11](bug-blocked-client-is-overtaken.md), [G12](bug-follower-ttl-too-low.md),
  [G13](bug-watch-aborts-at-former-field-expiry.md), [G14](bug-once-in-multi-stores-null.md), [G16](bug-ioredis-subscriber-reads-stale-map.md) ([2](bug-go-redis-subscriber-on-follower.md)), [G17](bug-isolated-follower-refuses-reads.md),
  [G18](bug-rollback-breaks-ioredis-scripts.md) ([2](bug-watch-in-another-slot.md)), [G19](bug-stop-fails-forwarded-transactions.md) ([2](bug-dropped-transaction-not-forwarded.md)), [G21](bug-pause-counts-against-script-time-limit.md) ([2](bug-script-in-use-on-follower-is-evicted.md)), [G22](bug-list-edit-meets-write-limit.md) ([2](bug-range-removal-meets-write-limit.md)).
- **H, stalls and exhausted resources:**
  [H1](bug-scattered-slots-stall-destination.md), [H2](bug-retained-log-fills-source.md), [H3](bug-throttle-from-one-sample.md) ([2](bug-divergence-of-large-writes.md), [3](bug-throttle-never-ends.md)), [H4](bug-tracked-keys-prolong-cutover.md) ([2](bug-large-writes-redirected-to-self.md)),
  [H5](bug-many-migrations-stop-source.md), [H6](bug-multi-entry-write-exhausts-disk-reserve.md) ([2](bug-spop-exhausts-disk-reserve.md)), [H7](bug-overwritten-values-fill-disk.md) ([2](bug-queue-garbage-grows.md), [3](bug-tables-kept-for-dead-follower.md)), [H8](bug-large-writes-stop-expiry.md) ([2](bug-busy-tag-throttles-expiring-writes.md)),
  [H9](bug-tls-handshake-memory.md), [H10](bug-channel-pattern-hangs-leader.md) ([2](bug-script-exceeds-time-limit.md), [3](bug-script-exceeds-memory-limit.md)), [H11](bug-slowlog-keeps-s3-credentials.md) ([2](bug-concurrent-users-edits.md)), [H12](bug-relayed-calls-have-no-bound.md),
  [H13](bug-stalled-uploads-delay-large-requests.md), [H14](bug-stalled-log-pipe.md), [H15](bug-inode-exhaustion.md) ([2](bug-no-hard-links.md), [3](bug-file-system-without-size.md)), [H16](bug-waits-fill-a-scheduler-class.md) ([2](bug-keyless-class-stalls-ping.md)),
  [H17](bug-idle-tls-connection-memory.md) ([2](bug-watch-tables-keep-their-memory.md), [3](bug-unmetered-server-commands.md), [4](bug-sort-holds-sorted-set.md)), [H18](bug-drain-without-destination.md) ([2](bug-plan-by-bytes-diverges.md), [3](bug-copying-plan-cancelled.md)), [H19](bug-once-waiters-all-wake.md) ([2](bug-channel-named-like-key.md)), [H20](bug-reload-accepts-server-only-certificate.md).
- **J, from the journal and CI:**
  [J1](bug-forced-recovery-overrides-majority.md), [J3](bug-reused-migration-id.md) ([2](bug-reused-shard-id.md)), [J4](bug-majority-waits-after-clean-stop.md), [J6](bug-intact-replica-gives-up-vote.md),
  [J10](bug-stop-reservation-ends-early.md) ([2](bug-unreserved-stop-checks-both-pass.md)), [J11](bug-blocked-client-is-overtaken.md), [J13](bug-dumped-stream-crashes-other-servers.md) ([2](bug-once-token-through-another-server.md)), [J21](bug-start-waits-for-compactions.md),
  [J23](bug-streamed-element-is-not-charged.md) ([2](bug-script-exceeds-memory-limit.md)), [J24](bug-slow-transaction-loses-lease.md), [J26](bug-foreign-writer-takes-ballast.md) ([2](bug-admission-ignores-shared-disk.md)), [J28](bug-leader-without-quorum-redirects-to-itself.md),
  [J29](bug-keyless-class-stalls-ping.md).

## The other listed bugs

| ID | Bug | State | What remains |
| --- | --- | --- | --- |
| A3 | [A redirect drops `WATCH`](bug-redirect-drops-watch.md) | partly fixed | [A watch of over a minute](bug-old-watch-counts-as-abandoned.md), and [some reads from followers](bug-follower-redirect-drops-watch.md). |
| A17 | [`ONCE` applies twice](bug-once-token-expires-before-commit.md) | partly fixed | [A commit that outlasts the TTL by 60 s](bug-once-token-expires-at-takeover.md). |
| E1 | [A former directory counts as current](bug-former-directory-keeps-proof.md) | partly fixed | [After `trust-disks`, without a controller](bug-former-directory-after-trust-disks.md): shown to be impossible. |
| E5 | [A forced recovery gives slots two owners](bug-recovered-shard-owns-wrong-slots.md) | partly fixed | [A survivor that reaches no informed node](bug-survivor-without-controllers.md). |
| E12, J2 | [Two groups serve after a forced recovery](bug-two-forced-survivors.md) | partly fixed | [An isolated old majority](bug-old-majority-after-forced-recovery.md): shown to be impossible. |
| F7 | [`import release` omits writes](bug-release-drops-received-writes.md) | partly fixed | [A slot that moved after the last poll](bug-release-omits-moved-slot.md). |
| F12 | [A consumer group's lag is wrong after an import](bug-group-lag-after-import.md) | partly fixed | After `import release`. No script. |
| G2 | [Client timeouts lose popped elements](bug-recommended-timeouts-lose-elements.md) | shown to be impossible | Only the manual's advice has changed. |
| G4 | [An ioredis pipeline is reordered](bug-pipeline-read-overtakes-write.md) | partly fixed | [At a cutover](bug-read-overtakes-write-in-long-pipeline.md) and [at a leader's stop](bug-read-overtakes-write-at-leader-stop.md): tried without success. |
| G6 | [`FLUSHALL` misses a moving slot](bug-flushall-skips-moving-slot.md) | partly fixed | [Three lost replies](bug-resent-flushall-hides-moved-slot.md): tried without success. [Calls 5 minutes apart, and upgrades](bug-flushall-forgotten-after-failover.md): not attempted. |
| G10, J12 | [Lua](bug-lua-base-functions-differ.md) and [commands](bug-own-xack-aborts-watch.md) differ from Valkey | partly fixed | [`#`](bug-lua-layouts-exceed-limits.md) and [`next`](bug-lua-next-rejects-nil-key.md) after many tables, [`math`](lua-math-and-length.md), [`LIMIT` in a shrunk set](bug-negative-limit-offset.md), and another client's `XACK`. |
| G15 | [A leader notice breaks `useReplicas`](bug-leader-notice-breaks-replica-reads.md) | partly fixed | A client with an unwritten command, by its source. No script. |
| G20 | [Cached reads loop](bug-cached-follower-reads-loop.md), and ioredis misroutes `ONCE` | partly fixed | [The latter](bug-ioredis-sends-once-to-random-shard.md): tried without success. |
| J5 | [A reboot beside a dead machine stops a shard](bug-reboot-beside-dead-machine.md) | shown to be impossible | It [now applies to a clean reboot too](bug-reused-shutdown-proof.md). |
| J7 | [A salvage retries forever](bug-salvage-of-damaged-records.md) | partly fixed | Several changed bits in the MANIFEST: tried without success. In the checkpoint record: only reasoned about. |
| J8 | [Damage from older releases goes unnoticed](bug-damage-from-older-releases.md) | partly fixed | [Two cases of a truncated MANIFEST](bug-truncated-manifest-undoes-unmarked-restore.md). No script. |
| J9 | [The source counts the importer as a replica](bug-importer-counts-as-replica.md) | partly fixed | A setting enabled during the import: tried without success. [`WAIT` of a client without writes](import-safety.md#harm-to-the-source). The [needless snapshot](import-and-export.md) was not reproduced. |
| J14 | [A script stays on the source at a cutover](script-hold.md) | not reproduced | It did not show in 188 migrations of 0.3.0. |
| J15 | [Writes take seconds while a hot slot moves](bug-move-without-spare-cpu-delays-writes.md) | tried without success | It shows without spare CPU time. Only a slower copy was tried. |
| J16 | [Refusals take 2.4 s while an overloaded slot moves](check-of-unexplained-stalls.md) | not reproduced | They took up to 0.8 s, and writes 0.9 s; see J19. |
| J17 | [Writes take 1.6 s in an event](check-of-unexplained-stalls.md) | not reproduced | One run. Steal time and 240 shards were not tried. |
| J18 | [The throttle delays writes and misses connections](bug-throttle-stalls-writes.md) | partly fixed | [A new leader measures again](bug-throttle-from-outage-rate.md). Keeping the state was not attempted. |
| J19 | [Overload delays replies](bug-overload-delays-replies.md) | partly fixed | Thousands of connections that resend at once: tried without success. |
| J20 | [Writes take 10 s after a power loss](bug-starting-leader-redirects-to-itself.md) | partly fixed | A request to the dead machine [waits for its client's timeout](check-of-unexplained-stalls.md). |
| J22 | [Four failures that were seen once](check-of-unexplained-stalls.md) | not reproduced | G21 may explain the `ERR`. |
| J25 | Three stalls with large values | partly fixed | Not attempted: [a mass expiry in a transaction](bug-expired-fields-block-tag.md), [a field of 32 MB](staged-transactions.md#not-solved) (no script), and [a scattered load](sorted-set-runs.md). |
| J27 | [Stock clients stay on a failed node](bug-clients-stay-on-a-failed-node.md) | shown to be impossible | They do so with Valkey too. |
| J30 | [Unchecked histories](bug-simulation-passes-unchecked-histories.md) and [loosened tests](flaky-tests.md#loosened-tests-restored) | fixed | The test of a removed rule for speed was not restored. |
| J31 | [A test of unreleased work timed out](flaky-tests.md#a-third-rejection-a-stream-of-cluster-wide-messages) | not reproduced in the product | Its cause is in code that the product does not have. |

## Later bugs that are open

| State | Bugs |
| --- | --- |
| Partly fixed: lost writes | [node-redis relocates a watched transaction](bug-relocated-transaction-passes-guard.md) or [a `FLUSHALL`](bug-leader-notice-relocates-shard-commands.md); [go-redis skips the callback of `Watch`](bug-go-redis-watch-skips-callback.md); [a prune deletes the backup of a read-only restore](bug-prune-deletes-backup-of-read-only-restore.md); [ioredis drops `WATCH` after two quick leader changes](bug-node-leads-during-its-stop.md) |
| Partly fixed: wrong answers | [a tag's `SCAN` on its former owner](bug-tag-scan-on-former-owner.md); [ioredis reorders after a kill](bug-ioredis-reorders-pipeline-after-kill.md); [a blocked client is overtaken during an upgrade](bug-forwarded-pipeline-overtakes-blocked-client.md); [phpredis and an unknown outcome](bug-phpredis-reads-refused-write-as-result.md); [the order of woken clients that wait for memory](bug-starved-leader-ignores-push-order.md); [scores of -0](bug-negative-zero-score.md); [digits of a script's numbers](bug-upgrade-changes-numeric-members.md) |
| Partly fixed: outages | [a rebuild that repeats](bug-rebuild-outlasts-retained-log.md); [redirects to a leader that failed with a controller](bug-redirect-to-failed-machine.md); [a request on a stalled disk](bug-stalled-former-leader-is-silent.md); [node-redis hangs after a stop](bug-node-redis-hangs-after-leader-stop.md); [a transaction in a mixed pipeline](bug-transaction-after-forwarded-write-fails.md) |
| Tried without success | [phpredis drops `WATCH` between two handovers, or at a later cutover](bug-phpredis-watches-on-new-leader.md); [a slow forwarded command](bug-slow-forwarded-command-times-out.md); [`ONCE` of phpredis after a cutover](bug-phpredis-once-fails-after-cutover.md); [long key names](bug-long-key-names-exceed-memory.md); [short scripts that overload a slot](bug-short-scripts-wait-for-seconds.md); [node-redis fails commands at a handover](bug-node-redis-fails-commands-at-handover.md); [phpredis crashes after two redirects](bug-two-redirects-crash-phpredis.md) |
| Shown to be impossible | [clients drop `WATCH` by themselves](bug-clients-drop-watch-by-themselves.md), also [in a finalizer of redis-py](bug-redis-py-closes-watching-pipeline.md); [threads of redis-py](bug-redis-py-threads-reorder-pipeline.md) and [reads from followers](bug-replica-reads-reorder-pipeline.md) reorder pipelines; [redis-py stays on a paused leader](bug-redis-py-transactions-stay-on-paused-leader.md) |
| Not attempted | [node-redis resends a transaction last](bug-node-redis-resends-transaction-last.md) |
| Not attempted; the cost of another fix | a pipeline that pauses passes [a throttled](bug-paused-pipeline-overtakes-throttled-write.md) or [a redirected write](bug-old-redirect-stops-forwarding.md); an abandoned watch [reorders pipelines](bug-abandoned-watch-reorders-pipeline.md) and [delays or refuses commands](bug-backlog-drops-watch.md) |

## Limits of fixes without a script

These entries state a case that their fix does not cover. None has a script, and most were not run.

| Kind | Cases |
| --- | --- |
| A lost `WATCH` | [node-redis after a relocated command, on another slot than its transaction's](bug-relocated-exec-ends-another-watch.md) |
| Earlier releases | a restore on a leader of 0.3.0 accepts [a delayed request](bug-delayed-restore-request.md) and [misses another restore](bug-restore-blames-another-after-upgrade.md); [a return to 0.1.0 through 0.3.0](bug-return-after-inferred-version.md); [`shard remove` of an old command](bug-shard-remove-during-upgrade.md); [a shard that an old release retired](bug-removed-shard-replica-is-not-released.md); [a first start without inodes](bug-upgrade-fails-without-inodes.md) |
| Unknown outcomes, which the manual permits | [a timeout without a close](bug-closed-connection-is-forwarded.md); a client that is [busy](bug-stop-resets-busy-ioredis.md) or [reads slowly](bug-stop-truncates-reply.md) for over 3 s at a stop |
| Disks | [an imported table whose copies cannot be combined](bug-damaged-import-is-not-salvaged.md); [a log that loses its last segment and the record of it](bug-deleted-last-segment-is-trusted.md); [a script exceeds its time on a slow disk](bug-pause-counts-against-script-time-limit.md); [a stalled export without a successor](bug-stalled-read-keeps-migration-connecting.md); [a program that takes all freed space](bug-foreign-writer-takes-ballast.md); [a prune that can create no file](bug-prune-fails-on-full-disk.md); garbage on [small disks](bug-overwrites-outlast-postponed-compaction.md) and of [transactions near 64 MB](bug-queue-garbage-grows.md) |
| Memory and crashes | [`OOM` for millions of computed elements](bug-largest-transaction-exceeds-default-memory.md); [`CLIENT LIST` and `SLOWLOG GET` are not charged](bug-unmetered-server-commands.md); [a panic below the store is fatal](bug-command-panic-ends-node.md) |
| Delays and refusals | [a silent change stream](bug-import-delay-hides-failover.md); [a silent leader during a repair](bug-silent-leader-during-repair.md); [a shard that reaches no controller](bug-silent-leader-blocks-migration.md); [a transaction of over 60 s at a cutover](bug-migrations-starve-long-transaction.md); [the tags beside a throttled large write](bug-large-write-throttles-all-slots.md); [scripts behind woken commands](bug-woken-commands-stall-other-keys.md); [commands behind thousands of served waiters](bug-timeouts-during-a-batch-stall-key.md); [slow TLS handshakes](bug-stalled-large-tls-handshakes.md); [go-redis subscribers beyond 16 streams](bug-go-redis-subscriber-silent-after-cutover.md); [one needless rebuild of the controllers](bug-forced-recovery-rebuilds-controllers.md) |
| Reports | [phpredis returns `false` for a refused `ONCE`](bug-phpredis-returns-false-for-refused-write.md); [a bad link of an idle shard](bug-stalled-replica-looks-healthy.md); [errors inside `EXEC` are not counted](bug-unavailable-replies-are-not-counted.md); [`SPUBLISH` counts a subscription that is ending](bug-relayed-subscription-mixes-sources.md) |
