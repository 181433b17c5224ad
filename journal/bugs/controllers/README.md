# Bugs of the controllers

Common causes:

- A decision used state that only the previous leader had in memory.
- A check omitted one kind of member: retiring, reserved, unlabeled or crashing.
- A refusal was taken for an outage, or the reverse.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [Concurrent `settings` and `rebalance auto` commands undid each other](concurrent-settings-overwrite-each-other.md)
- [`controller replace` gave one zone the majority](controllers-lose-third-zone.md)
- [The automatic mode cancelled a plan that was copying data](copying-plan-cancelled.md)
- [A replica in a crash loop was never replaced](crash-loop-is-never-repaired.md)
- [Without the controllers, `status` omitted a full disk](direct-status-omits-full-disk.md)
- [Two callers could reserve the stop of the same machine](double-stop-reservation.md)
- [`shard drain` exited with 0 for another plan with the same ID](drain-follows-another-plan.md)
- [A drain asked for a standby that was running](drain-hides-retired-standby.md)
- [A drain left a controller that had been upgraded from 0.4.0](drain-leaves-upgraded-controller.md)
- [A drain never moved a replica that ran but was faulty](drain-never-moves-faulty-replica.md)
- [A drain's report counted on a spare in a crash loop](drain-report-counts-on-crashing-spare.md)
- [A drain waited forever for a standby that had died](drain-waits-for-dead-standby.md)
- [A drain reported success although the shard kept its slots](drain-without-destination.md)
- [Short bursts start an urgent plan after the load has ended](ended-bursts-start-plan.md)
- [Two nodes that had exchanged their client addresses could not start](exchanged-client-addresses.md)
- [A plan that ended under a fast clock suspended the automatic mode](fast-clock-suspends-automatic-mode.md)
- [One of a cluster's first shards waits for a node that dies while it forms (open)](first-shard-waits-for-dead-node.md)
- [One burst of follower reads starts an urgent plan](follower-burst-starts-plan.md)
- [One controller of another cluster hid the two healthy ones](foreign-controller-hides-majority.md)
- [A repair chose a spare whose disk was too small, and could not leave it](full-spare-blocks-repair.md)
- [A read-only user's request took a controller to 638 MiB](large-report-request.md)
- [Leaders stayed uneven after a second disturbance](leaders-stay-uneven.md)
- [A slot's load omitted every byte of a reply beyond 1 MiB](load-omits-streamed-replies.md)
- [`rebalance` and `shard drain` said that a lost plan continues](lost-plan-reported-as-continuing.md)
- [A mistyped `--shard` survived its correction](mistyped-shard-survives-correction.md)
- [Writes queue in their client while shards without spare CPU time move a slot (fixed for direct connections)](move-without-spare-cpu-delays-writes.md)
- [A clean reboot just after an election of the controllers left no record](new-leader-issues-no-stop-token.md)
- [A shard whose node died before its first election was never repaired](node-dies-before-first-election.md)
- [A periodic load started no plan](periodic-load-starts-no-plan.md)
- [Plans by bytes missed their tolerance, and moved data to the largest shard](plan-by-bytes-diverges.md)
- [A plan during an outage cancelled the repair delay after it](plan-ends-repair-delay.md)
- [A plan ignored disk space directly after a controller failover](plan-ignores-disk-space-after-failover.md)
- [A plan started migrations in the first seconds of a zone's loss](plan-starts-moves-into-zone-loss.md)
- [A plan completed although the destination of a move had been removed](plan-with-removed-destination.md)
- [An election of the controllers made every node probe all shards](probes-at-a-controller-election.md)
- [`cluster_is_ready` was 1 while a fence refused every command](readiness-metric-ignores-fences.md)
- [A controller's `/readyz` passed after an immediate error](refused-controller-is-ready.md)
- [Rebuilt controllers reused the ID of a removed shard](removed-shard-id-reused.md)
- [A node kept its replica of a removed shard for good](removed-shard-replica-is-not-released.md)
- [A spare of release 0.3.0 was chosen for a shard that it cannot join](repair-chooses-old-spare.md)
- [An automatic repair chose a spare that accepted no connection](repair-chooses-unreachable-spare.md)
- [A repair chose a spare that still held the replica of a removed shard](repair-chooses-unreleased-spare.md)
- [A repair waited forever beside an unused spare](repair-has-no-suitable-spare.md)
- [An automatic repair put two replicas of a shard on one machine](repair-shares-machine.md)
- [A repair waited for a commit that needed the replica under repair](repair-waits-for-its-own-quorum.md)
- [Two repairs overfilled the disk that their spares shared](repairs-fill-shared-disk.md)
- [`replica replace` chose a spare that the shard could not reach](replacement-chooses-unreachable-spare.md)
- [A restore or a retried command flooded the list of events](requests-flood-events.md)
- [A spare whose stop was reserved could join a shard](reserved-spare-joins-shard.md)
- [A standby joined the controllers while its stop was permitted](reserved-standby-joins.md)
- [A restarted standby was chosen and never joined](restarted-standby-never-joins.md)
- [A zone got migrations and leaders as soon as it had returned](returned-zone-gets-work-at-once.md)
- [A shard that reused an ID made the first one delete its stores](reused-shard-id.md)
- [An added shard formed with a node that was down](shard-forms-with-dead-node.md)
- [A leader that became silent during a repair was not replaced for 10 s](silent-leader-during-repair.md)
- [A repair stayed with a spare whose disk filled during the copy](spare-fills-during-repair.md)
- [`slotkv status` showed nothing while the controllers' leader lost its large packets](status-fails-if-leader-drops-large-packets.md)
- [`status` omitted voters that `--controllers` no longer listed](status-omits-unlisted-controllers.md)
- [`status` passed for up to a second after an election, while slots were fenced](status-passes-while-fenced.md)
- [`status` succeeded while handed-off slots had no owner](status-passes-with-unserved-slots.md)
- [`status` printed no report after the controllers had lost their directories](status-with-emptied-controllers.md)
- [`ok-to-stop --machine` omitted the machine's controller](stop-check-omits-controller.md)
- [`ok-to-stop --machine` refused every machine beside a single controller](stop-check-refuses-every-machine.md)
- [`ok-to-stop --machine` omitted a controller after an election](stop-omits-controller-after-election.md)
- [A leader whose clock was ahead ended a reservation of a stop](stop-reservation-clock-skew.md)
- [A restart before a reservation ended that reservation](stop-reservation-ends-early.md)
- [`ok-to-stop` and `shard add` could both succeed for the same spares](stop-reservation-races-shard-add.md)
- [`ok-to-stop` exited early when its seed stopped](stopping-seed-ends-stop-check.md)
- [`cluster up` could not start a forgotten or added machine](topology-machine-cannot-join.md)
- [A topology of four equal zones put a whole shard in one zone](topology-shard-in-one-zone.md)
- [Two stops were permitted during a replacement, and cost the shard its quorum](two-stops-during-replacement.md)
- [Two calls of `ok-to-stop` passed for two replicas of one shard](unreserved-stop-checks-both-pass.md)
- [The status listed a replica that could not vote as a follower](waiting-replica-listed-as-follower.md)
