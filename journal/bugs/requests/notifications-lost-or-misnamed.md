# Keyspace notifications were lost silently, or had a name that Redis lacks

**Found by** a tester of channels and users, on real processes.

| Situation | Cause | Fix | Test |
| --- | --- | --- | --- |
| `MSET` of 6,000 keys of 1 KB sent `change`, and no `set` | Above 4 MiB the events are replaced, which suits only the change feed | A marker precedes the replacement, and disconnects subscribers. Events that only notifications read omit their fields. | `TestSubscriberIsDisconnectedByATransactionWithTooManyEvents` |
| With the flags `Eg`, `MSET` across slots sent `change` | A prepared part without a selected event looked like one from before `archive start` | No flag selects `change` | `TestTransactionAcrossSlotsSendsOnlyTheEventsOfItsCommands` |
| A subscriber that was 5 s behind got 380 of 10,000 after `shard remove` | The router cancelled the shard's poll | A poll reports a drained shard. The removal of any other is a gap. | `TestRemovalOfAShardDisconnectsOnlySubscribersThatLackItsEvents` |
| A subscriber that was behind got 390 of 10,000 after `CONFIG SET` | The poll applied the current flags to earlier events | Each buffered entry has the flags of its commit | `TestNotificationsFollowTheFlagsOfTheirCommit` |
