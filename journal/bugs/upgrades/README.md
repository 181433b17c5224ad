# Bugs of upgrades

Common causes:

- A version was inferred from reports instead of being committed, so nothing kept an old binary out.
- A new command took the unknown method of an old process for an outage.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [A shard whose replicas all leave 0.4.0 at once is down until they are compared (open)](all-replicas-wait-for-comparison.md)
- [A membership that release 0.1.0 had forgotten was never repaired](damage-from-older-releases.md)
- [`settings` reported a change that was not stored](dropped-setting-is-reported.md)
- [An upgrade started a plan between evenly loaded shards](loads-in-two-units.md)
- [Three new nodes formed a shard at the new cluster version under a hold](new-nodes-pass-the-hold.md)
- [A new router beside nodes of 0.5.0 did not name the upgrade step](new-router-omits-the-upgrade-step.md)
- [`ok-to-stop` waited for an hour beside controllers before release 0.3.0](ok-to-stop-waits-for-old-controllers.md)
- [The command of 0.4.0 could no longer change a setting](old-command-cannot-change-settings.md)
- [A slot had no owner after old controllers and a forced destination had both missed its migration](old-controllers-leave-slot-unowned.md)
- [A replica panicked on its return to 0.1.0, although its shard had not switched](return-after-inferred-version.md)
- [A router that returned to 0.5.0 with `SIGUSR2` dropped messages without notice](return-of-router-drops-messages.md)
- [`slotkv settings` took 75 s while a controller of 0.4.0 led](settings-waits-for-old-controllers.md)
- [`shard remove` during an upgrade from 0.1.0 left an unusable spare](shard-remove-during-upgrade.md)
- [`status` did not warn of a whole shard on the old release](status-omits-old-shard.md)
- [After an upgrade from 0.2.0 beside a dead replica, the shard refused new streams](streams-refused-after-upgrade.md)
- [After one `cluster up`, a machine could not return to 0.4.0](topology-machine-cannot-return.md)
- [A script missed members that it had stored as numbers before an upgrade](upgrade-changes-numeric-members.md)
- [The first start after an upgrade failed without free inodes](upgrade-fails-without-inodes.md)
