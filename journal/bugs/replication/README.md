# Bugs of replication

Common causes:

- A disk held a valid earlier state, and only memory knew of the later one.
- Heartbeats passed for health while entries, reads or the other direction of a link stalled.
- A fixed threshold of lag did not suit a slow or distant member.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [A follower with an apply backlog won a failover, and the shard served nothing for 15 s](apply-backlog-delays-failover.md)
- [A starved leader stayed if its light load had bursts](bursts-excuse-a-starved-leader.md)
- [A crash during the record of a clean stop let two copies of the disk resume in turn](crash-between-record-and-marker.md)
- [A crash in the first seconds after a clean stop stopped the shard](crash-uses-up-stop-tokens.md)
- [`trust-disks` resumed a log that a flipped bit had shortened](damage-passes-for-torn-tail.md)
- [A leader with a slow disk or a lossy link kept leading](degraded-leader-keeps-leading.md)
- [`trust-disks` resumed a log whose last segment was deleted or emptied](deleted-last-segment-is-trusted.md)
- [Under steady writes, a learner over 100 ms from its leader was never promoted](distant-learner-is-never-promoted.md)
- [A second process with a node's peer address made its shard unreachable](duplicate-peer-address.md)
- [A transfer in a leader's first second went to a follower with an apply backlog](early-transfer-to-apply-backlog.md)
- [A follower stopped applying before a large entry](follower-stops-applying-before-large-entry.md)
- [The survivor of a forced recovery stayed the only voter during its own move](forced-survivor-of-a-move-stays-only-voter.md)
- [Rebooted replicas did not resume while the disk of the third was full](full-peer-blocks-rebooted-replicas.md)
- [A leader that could not reach the controllers left the other shards' maps](healthy-leader-is-hidden.md)
- [An idle follower did not detect its stalled reads](idle-follower-misses-stalled-reads.md)
- [An import during a spooled rebuild cost a second snapshot](import-repeats-spooled-rebuild.md)
- [A replica that still fetched tables could lead, and its requests hung](incomplete-leader-hangs.md)
- [A rebooted replica with an intact disk gave up its vote because of one failed link](intact-replica-gives-up-vote.md)
- [A rebuilt replica that always lagged by over 0.5 s got no vote](lagging-learner-gets-no-vote.md)
- [`ok-to-stop` said that a replica that was catching up did not answer](learner-does-not-answer.md)
- [Leftover segments replaced a log that was copied over an older directory](leftover-segments-win.md)
- [Two live processes on one host both got the tokens of one clean stop](live-processes-share-stop-tokens.md)
- [A leader without a store never handed over to an unverified one](log-only-leader-ignores-unverified-store.md)
- [The rebuild of a log-only replica repeated under writes](log-only-rebuild-repeats.md)
- [After the loss of its near follower, a shard committed one large write at a time](lost-near-follower-serializes-large-writes.md)
- [After a clean stop of a group, two intact replicas waited forever for the third](majority-waits-after-clean-stop.md)
- [A deleted cluster's durability markers stopped another cluster at its paths](marker-of-deleted-cluster.md)
- [The durability marker proved a copy of a paused node](marker-proves-copy-of-paused-node.md)
- [A move gave one zone a quorum, or made the quorum depend on it](move-gives-one-zone-a-quorum.md)
- [`shard add` hung after restored controllers had reused a shard ID](new-group-inherits-leader.md)
- [Another group with the same shard ID released the replicas of a new shard](new-replica-released-by-another-group.md)
- [A node that gained leadership during its stop never handed it over (partly fixed)](node-leads-during-its-stop.md)
- [A replica with an old disk never found its peers after both had been replaced](old-disk-never-finds-new-peers.md)
- [Two kinds of old disk cannot be detected (open)](old-disks-that-leave-no-trace.md)
- [A leader with an old map reverted a finished replacement](old-map-reverts-membership.md)
- [With slow syncs, a leader that was being moved won the elections of its own transfers](outgoing-leader-is-elected-again.md)
- [Overloaded leaders that shared a core handed over to followers on the same core](overload-causes-handovers.md)
- [`trust-disks` resumed a log whose last block was overwritten](overwritten-last-block-is-trusted.md)
- [After a power failure, one failed link kept a shard down](power-failure-with-cut-link.md)
- [A reboot beside a dead machine stops the group until `trust-disks`, which no protocol can avoid (open)](reboot-beside-dead-machine.md)
- [A paced rebuild outlasted the leader's retained log, and never ended](rebuild-outlasts-retained-log.md)
- [Two rejoins could leave one voter, which acknowledged writes alone](rejoins-leave-one-voter.md)
- [After `trust-disks`, a copy of a disk could reuse the proof of a clean shutdown](reused-shutdown-proof.md)
- [A second power failure made a replica forget that its log was torn](second-power-failure-forgets-torn-tail.md)
- [A second process with a member's address kept evicting that member](second-process-evicts-member.md)
- [A second clean stop in the first seconds after a reboot left no record](second-stop-leaves-no-record.md)
- [A replica whose disk had been full waited a minute for its snapshot](snapshot-waits-after-full-disk.md)
- [A spool kept sending the entries that Raft sent too](spool-duplicates-replication.md)
- [A follower whose disk hung stayed ready and raised no warning](stalled-follower-looks-healthy.md)
- [A leader whose disk stalled never handed over if reads took its workers first](stalled-reads-keep-leader.md)
- [`status` had no warning for a replica whose link dropped large packets](stalled-replica-looks-healthy.md)
- [A second clean stop left no record once an attempt of recovery had failed](stop-after-failed-recovery-leaves-no-record.md)
- [A stopping node got its leadership back, and ioredis lost updates](stopping-node-regains-leadership.md)
- [A move that could not end kept a repair from ending](stuck-move-blocks-repair.md)
- [`shard transfer-leadership` failed although it had moved the leadership](successful-transfer-reports-failure.md)
- [A replica that was killed in its rebuild after `force-recovery` kept its old store and voted](superseded-store-passes-for-snapshot.md)
- [The leader kept every imported table while a follower was down](tables-kept-for-dead-follower.md)
- [A torn log left only a recovery that discarded writes of a running replica](torn-log-forces-a-loss.md)
- [`shard transfer-leadership` waited for a replacement](transfer-waits-for-replacement.md)
- [One flipped bit in a former leader's log made it acknowledge entries that it had never stored](uncommitted-log-base.md)
- [`trust-disks` resumed a log whose whole last segment was zeroed](zeroed-last-segment-is-trusted.md)
