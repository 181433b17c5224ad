# Bugs of import and export

Common causes:

- The importer's phase was implicit in flags and files, which outlived the state that they described.
- The source's slots or primaries changed between two of the importer's observations.
- A large element was copied once for each stage.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [The application role could write through the fence of an import](application-role-passes-import-fence.md)
- [A delayed request of `import files` made the next import load nothing](delayed-requests-of-file-import.md)
- [Redis refused the `DUMP` of a hash that once had a field expiry](dump-of-hash-without-remaining-expiry.md)
- [A dumped or exported stream with a string of 16,378 bytes crashed Redis 7](dumped-stream-crashes-other-servers.md)
- [`export` hung on a full disk](export-hangs-on-full-disk.md)
- [An export during `import files` wrote a corrupt file](export-includes-staged-stream.md)
- [An export dropped live keys by the clock of the operator's machine](export-uses-local-clock.md)
- [A failed fork at the source ended the importer](failed-fork-ends-importer.md)
- [One replica that could not save stalled an import](failing-replica-stalls-import.md)
- [`import files` held several copies of a stream entry with many fields](file-import-holds-stream-entry.md)
- [`import files` held many copies of a large element](file-import-memory-with-large-elements.md)
- [`import files` omitted the scripts of a shard whose lowest slot had moved](file-import-omits-scripts.md)
- [A repeated `import files` skipped a file whose keys had been flushed](file-import-skips-flushed-file.md)
- [`import files` loaded a file that it could not check](file-without-checksum-is-trusted.md)
- [`--finish` accepted a source that was not paused](finish-beside-a-source-with-few-writes.md)
- [A repeated `import live --finish` failed while values above 64 KiB expired](finish-fails-on-large-expired-key.md)
- [`--finish` succeeded against a source whose clients kept deleting keys](finish-ignores-deletions.md)
- [`--finish` ignored a listed replica that followed another primary](finish-ignores-replica-of-new-primary.md)
- [An import finished with outdated delivery counts and missing consumers](finish-keeps-outdated-deliveries.md)
- [`--finish` counted as a replica of a promoted node](finish-links-to-unpaused-successor.md)
- [`--finish` ignored writes that the source accepted while expiry times were restored](finish-misses-writes-after-comparison.md)
- [A repeated `--finish` succeeded without the source's later writes](finish-trusts-saved-comparison.md)
- [`--finish` succeeded against a standalone primary that had been replaced](finish-with-superseded-primary.md)
- [A consumer group's lag was wrong after an import from Redis 7.2](group-lag-after-import.md)
- [A repeated `--finish` reported hashes whose fields had all expired as differences](import-compares-expired-hash.md)
- [One large change under an import limit hid a failover of the destination](import-delay-hides-failover.md)
- [An export and import let `EXPIRE` shorten a `ONCE` token with a deadline](import-drops-deadline-of-token.md)
- [`--finish` failed in its last step if its only `--seed` had died](import-finish-needs-its-seed.md)
- [`--finish` failed if a stream with a consumer group expired during it](import-finish-with-expiring-stream.md)
- [`--restart` failed if the importer's clock had gone back](import-generation-depends-on-clock.md)
- [An import failed if one status request failed](import-step-needs-first-status.md)
- [A live import could not resume after its directory was full](import-with-full-directory.md)
- [A source counted the importer toward `min-replicas-to-write` (partly fixed)](importer-counts-as-replica.md)
- [A paused destination leader could end the importer](importer-retries-paused-leader.md)
- [An importer that started during a failover of its source exited](importer-starts-during-source-failover.md)
- [Delayed requests of a live import overwrote or expired clients' writes](importer-writes-after-its-end.md)
- [One hash with large values made `--finish` fail every time](large-elements-block-finish.md)
- [A large expiring field or key name stopped an import midway](large-field-or-key-stops-import.md)
- [`import live --finish` reports a difference in an equal HyperLogLog with a long name](long-named-hyperloglog-differs.md)
- [A replica's `MASTERDOWN` ended an import](masterdown-ends-import.md)
- [A replicated `MSETEX ... EXAT` stopped a live import](msetex-exat-stops-import.md)
- [A negative field expiry in Redis's compact hash encoding was accepted](negative-field-expiry-in-listpack.md)
- [A paused `--finish` of an abandoned import opened the slots of the next import](old-importer-releases-next-import.md)
- [An import trusted the slot map of one source node](one-node-hides-failover.md)
- [The pause of an import made Sentinel promote a replica that accepted writes](pause-causes-sentinel-failover.md)
- [A paused follower failed an import of scripts](paused-follower-fails-file-import.md)
- [`import files` refused the output of `valkey-cli --rdb -`](piped-snapshot-is-refused.md)
- [Redis 6 exited while it loaded a portable export with a `#!lua` script](portable-export-with-shebang-script.md)
- [Redis 6 exited while it loaded a portable export with a script that uses `...`](portable-export-with-vararg-script.md)
- [`import release` omitted the last writes that the importer had received](release-drops-received-writes.md)
- [`import release` omitted the differences that `--finish` had found](release-omits-known-differences.md)
- [`import release` did not name writes that the importer knew it lacked](release-omits-known-lag.md)
- [`import release` opened a moved slot empty without naming it (partly fixed)](release-omits-moved-slot.md)
- [`import release` named no slot after the source had restarted](release-omits-restarted-source.md)
- [`import release` did not name the writes that an earlier run had skipped](release-omits-skipped-writes.md)
- [`--repair` copied the data of an outdated replica](repair-copies-stale-replica.md)
- [`--finish --repair` stopped at a write to a key that had expired at the destination](repair-stops-at-write-to-expired-key.md)
- [A consumer group had a wrong lag after `import release`](replica-snapshot-has-old-group-lag.md)
- [An import could not resume while its replica was down](resume-fails-without-replica.md)
- [A retried `SCRIPT LOAD` reached another shard](retry-loads-script-on-another-shard.md)
- [`--skip-unsupported` took minutes for a snapshot with 40,000 skipped keys](skipped-keys-slow-import.md)
- [The source's `SHUTDOWN` waited for an importer whose snapshot had not started](source-shutdown-waits-before-snapshot.md)
- [The source's `SHUTDOWN` waited for the importer's snapshot](source-shutdown-waits-for-snapshot.md)
- [A live import could not reach a source with null endpoints](source-with-null-endpoints.md)
- [A stream with a wrong length failed a whole file, and a release left a wrong group lag](stream-counters.md)
