# The work after 0.5.0 was withdrawn, and its fixes ported

## Problem

CI refused the work that followed e90286d8 twice, at ca1d9ba3 and 1a72319d. It added transactions across slots, a change feed, a standby, functions, access rules, encryption and
keyspace notifications, and no commit of it had passed a full run. Directed tests then found lost writes in e90286d8 itself.

## Decision

Its commits are lost, but its last tree was recovered as commit 5fb7e24e. Commit 1a52970a returns to the tree of e90286d8. Keeping the features would have put every later fix on untested code.

The reproductions of 0.5.0's bugs ran against a build of 5fb7e24e. Twenty-two passed, which showed where a fix existed.

## Its fixes

The names are those of its `journal/bugs`. A ported entry is in this journal under the same name.

| State | Entries |
| --- | --- |
| Ported, archive and backup | archive-forgets-gap-of-lost-shard, archive-lacks-new-watches, archive-lists-times-of-deleted-files, archive-restores-outdated-copy, replacements-drop-the-unarchived-log, scripts-make-a-time-unrestorable, tags-of-one-slot-livelock, truncated-manifest-undoes-unmarked-restore, finish-beside-a-source-with-few-writes |
| Ported, messages | busy-channel-drops-routed-messages, large-message-blocks-its-slot, late-message-reaches-new-subscriber, outbox-drops-unforwarded-messages, relayed-subscription-outlives-two-cutovers, routed-subscribers-lose-messages, subscriber-counts-too-low-after-a-move, subscriber-counts-wrong-in-a-handover |
| Ported, requests | half-closed-connection-gets-no-replies, outage-pushes-pipeline-past-timeout, pipeline-waits-add-up, refused-transactions-keep-their-buffers, retries-grow-with-an-outage, router-does-not-hide-two-faults, short-scripts-wait-for-seconds |
| Ported, storage and migration | shutdown-deletes-staged-tables, slow-disks-fail-migrations, staged-tables-accumulate, unverified-store-gives-out-data |
| Ported, operation and tests | cluster-up-stopped-a-returned-zone, failed-reload-is-not-repeated, probes-at-a-controller-election, waiting-replica-listed-as-follower, token-expires-between-scan-and-dbsize, and three causes in [flaky-tests](flaky-tests.md) |
| Ported, tests | `TestRequestsOfAPacedPollShareOneCommitAtOnce`, `TestClientsThatWaitForTheirRepliesAreNotDelayed` and `TestForwardedCommandOvertakesNoStreamReader`. Its `TestPacingDelaysAnArrivalByAtMostAMillisecond` does not apply, because polls are up to 3 ms apart here. |
| Rewritten | move-without-spare-cpu-delays-writes. The [estimate of the clients' queue](client-queue.md) has the tests of burst-hides-client-queue and changed-load-refuses-writes. |
| Ported, a zone's loss | plan-starts-moves-into-zone-loss and returned-zone-gets-work-at-once, both from its `zone-loss-at-scale.md` |
| Not applicable | Every other entry. They concern the feed, the standby, transactions across slots, functions, notifications, encryption and erasure. |

Its changes that loosened a test were left out: ten router tests that skipped the race detector, and a longer wait before a refusal in the simulation.

## Its failures

[flaky-tests](flaky-tests.md) explains both refusals. Four failures at 30f47e76 had been ended by changing tests, and that commit is lost. The tree's journal names that commit for one: seed 2230,
a real gap in the archive, whose [fix](bugs/backup/replacements-drop-the-unarchived-log.md) is ported. The other three cannot be identified.

## Open bugs of the withdrawn features

- Direct subscribers stay on the old primary after a switch to the standby, and that primary's feed cursors stay valid.
- An interrupted switch can leave two primaries. `standby promote` does not stop the other cluster, and misses a `force-recovery` of a shard that was removed since.
- Trades on a very busy hash tag time out.
- A standby falls behind values of several MB above 90 MB/s.
