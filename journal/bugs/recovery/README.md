# Bugs of forced recovery

Common causes:

- The survivor's state is older than what other shards and the controllers know, but a protocol assumed that committed entries stay.
- A process that was silent during the recovery has no record of it.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [A controller whose directory predates `recover-controllers` exited without naming the remedy](controller-from-before-recovery-exits.md)
- [Copies of the controllers' directories at new addresses disrupted the originals](copied-controllers.md)
- [An export that resumed after a forced recovery skipped new writes](export-resumes-after-forced-recovery.md)
- [`force-recovery` overwrote the newer store of a replica whose log was damaged](forced-recovery-discards-newer-store.md)
- [`force-recovery` succeeded beside a serving leader](forced-recovery-ignores-reported-leader.md)
- [A shard served without a required watch after a forced recovery](forced-recovery-loses-required-watch.md)
- [`force-recovery` accepted a replica with an empty directory](forced-recovery-of-empty-replica.md)
- [`force-recovery` discarded an intact majority](forced-recovery-overrides-majority.md)
- [A forced recovery made healthy controllers rebuild their state](forced-recovery-rebuilds-controllers.md)
- [`force-recovery --controller` failed if the seed was a spare](forced-recovery-through-spare.md)
- [`force-recovery` accepted a survivor that lacked imported tables](forced-recovery-without-imported-tables.md)
- [A forced source rolled back a migration that had completed](forced-source-fails-completed-migration.md)
- [A forced source never served slots that were moving to a shard of release 0.3.0](forced-source-waits-for-old-destination.md)
- [A replica that was down during a move with `trust-disks` accepted the former directory (fixed unless all controllers are out of reach)](former-directory-after-trust-disks.md)
- [A node's former directory still counted as current after the node had run from a copy](former-directory-keeps-proof.md)
- [A former directory voted after the node had run on another host or under another user](former-directory-on-another-host.md)
- [A durability marker on a disk proved an old snapshot, and an unlinked one went unnoticed](marker-off-tmpfs-or-unlinked.md)
- [After a forced recovery, spares replaced no dead replica](no-repair-after-forced-recovery.md)
- [An old majority that is cut off serves after `force-recovery`, which no protocol can avoid (open)](old-majority-after-forced-recovery.md)
- [`recover-controllers` used only its first seed](recover-controllers-needs-first-seed.md)
- [`recover-controllers` failed if its first seed was starting](recover-controllers-stops-at-starting-seed.md)
- [The followers of a recovered shard read a slot that had left it](recovered-followers-read-exported-slot.md)
- [A forced recovery gave slots two owners or none](recovered-shard-owns-wrong-slots.md)
- [A shard that had ever been forced never rolled back a migration to a stopped destination](recovered-source-never-rolls-back.md)
- [A recovery that was forced during an upgrade served an old copy, and then deleted its writes](recovery-during-upgrade-deletes-writes.md)
- [A repeated `force-recovery --accept-stale-map` forgot the migrating slots](repeated-recovery-forgets-migrating-slots.md)
- [A replaced member blocked a forced recovery](replaced-member-blocks-forced-recovery.md)
- [A shard kept one replica after a forced recovery on a replaced node](replaced-survivor-stays-alone.md)
- [Controllers that were all restored from copies elect no leader (open)](restored-controllers-elect-no-leader.md)
- [A forced survivor forgot the required watches if it restarted before its first commit](survivor-forgets-catalog-at-restart.md)
- [A restarted survivor forgot that slots had left its shard](survivor-forgets-learned-owners.md)
- [A forced survivor kept the partial copy of a cancelled migration](survivor-keeps-cancelled-import.md)
- [Without the controllers, a survivor could miss an added shard or another survivor](survivor-misses-added-shard.md)
- [A forced survivor served exported slots until their repair, which then made it panic](survivor-serves-exported-slots.md)
- [A shard that was forced before the controllers served slots that had left it (partly fixed)](survivor-without-controllers.md)
- [Two forced survivors deleted both copies of their slots](survivors-release-slots-to-each-other.md)
- [`trust-disks` omitted a controller that its seed had not heard of](trust-disks-omits-new-controller.md)
- [`trust-disks` exited with 0 although it resumed nothing](trust-disks-succeeds-without-effect.md)
- [Two forced survivors both acknowledged writes for good](two-forced-survivors.md)
- [Slots that two forced survivors both stored were never served again](two-survivors-hold-one-slot.md)
- [An upgrade deleted writes of a shard that release 0.3.0 had forced](upgrade-deletes-writes-of-forced-shard.md)
- [`verify` kept failing on a healthy shard after a forced recovery](verify-after-forced-recovery.md)
