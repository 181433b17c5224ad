# Bugs of backup, restore and verification

Common causes:

- A timeout or a retry covered the whole operation, so one silent replica or request used it up.
- A backup, a restore or a file system was identified by a path, a clock or a device number, none of which is unique.
- Two commands on one directory left no record that the other reads.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [`ok-to-stop` approved a restart that discarded the archive's backlog](approved-stop-discards-unarchived-log.md)
- [`archive status` counted no gap after the loss of a whole shard](archive-forgets-gap-of-lost-shard.md)
- [A restore to a time lacked the required watches set since the last base](archive-lacks-new-watches.md)
- [The archive listed times that needed a deleted file](archive-lists-times-of-deleted-files.md)
- [A restore returned the outdated copy of a slot after `--accept-stale-map`](archive-restores-outdated-copy.md)
- [Overwritten data stayed during a backup until writes got `OOM`](backup-garbage-refuses-writes.md)
- [A backup succeeded although it was not one instant](backup-succeeds-without-cut.md)
- [An incremental backup broke when the link that named its base moved](base-through-foreign-link.md)
- [One blocked read ended pruning](blocked-read-stops-pruning.md)
- [A restore took quadratic time for a capped list](capped-list-stalls-restore.md)
- [A backup or a migration spread a future timestamp](cut-and-migration-spread-future-timestamps.md)
- [A damaged base made listed times unrestorable although an earlier base covered them (partly fixed)](damaged-base-blocks-its-times.md)
- [A damaged `horizon.json` blocked every restore](damaged-horizon-blocks-archive.md)
- [A delayed request of a failed restore reverted later writes, or fenced slots again](delayed-restore-request.md)
- [A deleted segment left a shard unrestorable for up to a day, without a warning](deleted-segment-unnoticed.md)
- [A dry run passed although the required watches made the restore fail](dry-run-ignores-required-watches.md)
- [A dry run listed tags that a restore would not change](dry-run-lists-unchanged-tags.md)
- [A dry run passed where the restore needed `--without-marker`](dry-run-passes-read-only-location.md)
- [A dry run passed what the restore refused](dry-run-passes-refused-restore.md)
- [A failed backup named only a dead replica, and not the cause on the running one](failed-backup-names-one-replica.md)
- [The reservation of an interrupted restore stopped pruning for 48 h after its repetition](failed-restore-keeps-reservation.md)
- [A restore from a full bucket fenced its slots for a minute before it loaded them](full-bucket-prolongs-restore-fence.md)
- [A location that was briefly full cost a backup its cut](full-location-costs-backup-its-cut.md)
- [An import that resumed after a failed `--finish` lost keys that the source had extended](import-follows-with-restored-expiry.md)
- [No earlier base replaced a base of release 0.5.0 that lacked a file](incomplete-base-of-0.5.0-has-no-replacement.md)
- [A link to an incremental backup in another directory stopped pruning](link-to-incremental-backup.md)
- [Every backup failed over a round trip of more than 150 ms](long-round-trip-fails-every-backup.md)
- [A restore accepted an inexact time whose marker had been deleted](missing-inexact-marker-yields-wrong-state.md)
- [`ok-to-stop` approved the last log holder just after a change of leader](new-leader-approves-stop-of-log-holder.md)
- [A migration to a new shard left a gap](new-shard-leaves-gap.md)
- [No example alert fired for a cluster whose backups had never succeeded](no-alert-before-first-backup.md)
- [The `backup` command of 0.2.0 labelled later records as format 2](old-command-mislabels-backup.md)
- [One wrong clock moved the commit timestamps into the future](one-wrong-clock-moves-timestamps.md)
- [An outage of the archive pinned the tables of past imports](outage-pins-imported-tables.md)
- [A proxy's own 404 made `backup prune` delete the base of the only backup](proxy-404-taken-for-missing-object.md)
- [`backup prune` kept a link and deleted the only backup, which the link named](prune-counts-link.md)
- [`backup prune` deleted the backup of a restore without write access (partly fixed)](prune-deletes-backup-of-read-only-restore.md)
- [`backup prune` deleted the backup of an interrupted restore of tags](prune-deletes-backup-of-tags-restore.md)
- [`backup prune` deleted the backup that a restore was loading](prune-deletes-backup-under-restore.md)
- [`backup prune --delete-incomplete` deleted a backup that had just succeeded](prune-deletes-completed-backup.md)
- [On a full backup disk, `backup prune` deleted the backup that a restore was loading](prune-deletes-restore-source-on-full-disk.md)
- [An interrupted prune failed forever if a repeated DELETE got 404](prune-fails-after-404.md)
- [`backup prune` could not free a full backup disk](prune-fails-on-full-disk.md)
- [After one backup under a fast clock, `backup prune` deleted every newer backup](prune-trusts-backup-time.md)
- [Pruning deleted the base that replaced a damaged one](pruner-deletes-base-before-damaged-one.md)
- [Pruning deleted the only complete base](pruner-deletes-only-complete-base.md)
- [A slot that was activated again after a forced recovery hid a gap](reactivated-import-hides-gap.md)
- [A restore without its marker deleted the keys that an interrupted restore had only fenced](read-only-restore-deletes-fenced-keys.md)
- [`backup prune` deleted the backup of a restore that had no write access to it (partly fixed)](read-only-restore-is-not-protected.md)
- [A read-only user's ping moved the commit timestamps](read-only-user-shifts-commit-times.md)
- [`backup`, `restore` and `verify` retried a missing permission](refused-backup-retries.md)
- [The machines of a removed shard took the unarchived log](removed-shard-takes-unarchived-log.md)
- [A repair beside a move that waited for the archive gave one zone two voters](repair-beside-waiting-move-gives-zone-majority.md)
- [Repeating a restore, as its error advised, deleted acknowledged writes](repeated-restore-deletes-writes.md)
- [A repeated restore reported success without the scripts of `SCRIPT LOAD`](repeated-restore-omits-scripts.md)
- [An interrupted repetition of a restore removed the marker of the first attempt](repeated-restore-removes-marker.md)
- [Replacing every replica during an outage of the archive left a gap](replacements-drop-the-unarchived-log.md)
- [A replay took a node to twice its memory](replay-exceeds-memory.md)
- [A restore into the previous release failed after it had deleted the keys](replay-needs-later-version-than-base.md)
- [A backup held half of each `RENAME` after its follower had restarted](replayed-backup-marker.md)
- [A restart of the archive changed its base interval](restart-changes-base-interval.md)
- [A restart of an archive reset its retention to 7 days](restart-resets-retention.md)
- [A restore accepted a newer backup, a list of tags, or a backup that a prune could delete](restore-accepts-unsafe-input.md)
- [One of 28 restores after `force-recovery` differed from a model (not reproduced)](restore-after-forced-recovery-differs.md)
- [During a rolling upgrade, a restore blamed another restore that did not exist](restore-blames-another-after-upgrade.md)
- [An interrupted restore left slots fenced although it reported their release](restore-cancel-overtakes-fence.md)
- [A restore through a link deleted the keys and then failed if the link was repointed](restore-follows-repointed-link.md)
- [A restore deleted all keys and then filled a disk that several nodes shared](restore-ignores-shared-disk.md)
- [The space check of a restore did not add up the subvolumes of one pool](restore-ignores-shared-pool.md)
- [A backup of format 3 was loaded into nodes of 0.2.0, which then returned wrong values](restore-into-old-release.md)
- [A restore omitted writes after most clocks had jumped](restore-of-inexact-time.md)
- [A restore left its keys without their required watches](restore-omits-required-watches.md)
- [`RESTORE` refused slotkv's own `DUMP` of a stream with 2^63 added entries](restore-refuses-wrapped-stream-counter.md)
- [A restore passed its space check, deleted all keys, and stopped at a full disk](restore-space-estimate.md)
- [A restore passed its space check on a shared disk, deleted all keys and stopped](restore-space-omits-ballast.md)
- [A silent leader kept a restore's slots fenced for minutes](restore-waits-for-silent-leader.md)
- [A repeated restore on a full disk never ended](restore-waits-for-starved-compaction.md)
- [A restore to a time waited for a hung shard outside its selection](restore-waits-for-unrelated-shard.md)
- [A restore deleted all keys, and its nodes could not read the base of the backup](restore-with-unreadable-base.md)
- [A restore could rewind the message log of a slot](restored-spill-rewinds-message-log.md)
- [A restore of tags with the `--resume` of another time reported success and changed nothing](resume-of-another-time.md)
- [A resumed restore reported an undo time that its first attempt had given up](resume-reports-abandoned-undo.md)
- [A resumed restore of tags reverted a later restore of slots](resume-reverts-later-restore-of-slots.md)
- [`--resume` reverted a tag that a later restore had written](resume-reverts-later-restore.md)
- [A resumed restore of tags deleted the writes after a flush or a live import](resume-reverts-writes-after-flush-or-import.md)
- [A restore mixed two histories after the disks had returned to a copy](returned-disks-mix-two-histories.md)
- [A running `backup prune` expired the backup of a restore that began meanwhile](running-prune-misses-restore.md)
- [A backup failed at once if the S3 server was restarting at its start](s3-outage-at-start.md)
- [Two loaded scripts made a time unrestorable](scripts-make-a-time-unrestorable.md)
- [A second `--tags-file` replaced the first](second-tags-file-replaces-first.md)
- [A silent follower delayed each part of a restore](silent-follower-delays-restore.md)
- [One unanswered S3 request blocked a backup far beyond `--stall-timeout`](silent-s3-request.md)
- [One wrong clock and one slow answer shifted the commit timestamps](slow-probe-shifts-commit-timestamps.md)
- [A backup through a slow, buffering S3 gateway always failed](slow-s3-gateway.md)
- [SLOWLOG kept S3 credentials](slowlog-keeps-s3-credentials.md)
- [A leader kept the old time for 30 s after the other clocks had stepped](staggered-clock-steps-shift-commit-times.md)
- [An S3 response that stalled in its body was not retried](stalled-s3-response.md)
- [`archive stop` did not wait for a drained shard](stop-ignores-drained-shard.md)
- [`restore --tag` deleted any number of keys in one transaction](tag-restore-deletes-unbounded-keys.md)
- [`restore --tag` took a node beyond its `--memory`](tag-restore-exceeds-memory.md)
- [`restore --tag` of many small keys exceeded `--memory`](tag-restore-of-small-keys-exceeds-memory.md)
- [A tag with too many keys passed the dry run, and stopped a restore halfway](tag-with-many-keys-is-refused-late.md)
- [A restore of many tags found an oversized one only after it had changed others](tags-file-checks-too-late.md)
- [`--tags-file` succeeded without restoring misread tags](tags-file-skips-misread-lines.md)
- [A restore of several large hash tags in one slot never finished](tags-of-one-slot-livelock.md)
- [A truncated MANIFEST brought back old values in a store that release 0.2.0 had restored](truncated-manifest-undoes-unmarked-restore.md)
- [A connection that broke inside the first S3 response was not retried](truncated-region-lookup-is-not-retried.md)
- [A forced recovery with an unconfirmed clock made the lost writes unrestorable](unconfirmed-survivor-hides-archived-writes.md)
- [A restore replaced data although its undo was damaged or never archived](undo-is-not-verified.md)
- [The undo of a restore of tags was refused if one had grown too large](undo-of-large-tag-is-refused.md)
- [The undo of a restore is refused if the restored tag has over 250,000 keys](undo-of-tag-with-many-keys-is-refused.md)
- [The undo of a restore of tags omitted the writes during its check](undo-of-tags-omits-writes-during-check.md)
- [The undo of a restore returned only some shards](undo-returns-only-some-shards.md)
- [A restore reported an undo time that lay in a gap](undo-time-lies-in-gap.md)
- [A segment went to the bare mount point](unmount-loses-segment.md)
- [One unreadable segment made every time of the archive unrestorable](unreadable-segment-blocks-all-times.md)
- [`verify` failed after a machine had returned to an earlier release](verify-after-return-to-old-release.md)
- [One migration during a rolling upgrade made `verify` fail for good](verify-after-upgrade.md)
- [Concurrent `verify` runs reported unreadable replicas on a healthy shard](verify-evicts-snapshots-in-use.md)
- [Many concurrent runs of `verify` failed each other](verify-evicts-unread-snapshots.md)
- [`verify` failed while a replacement waited for the archive](verify-fails-on-deferred-spare.md)
- [`verify` failed a healthy cluster during `shard remove`](verify-fails-on-removed-shard.md)
- [`verify` failed on a replica that had just been removed](verify-waits-for-removed-replica.md)
- [After one shard's switch to version 6, later times of the others were refused](version-of-one-shard-blocks-restores.md)
