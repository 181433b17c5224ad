# Spares, streams, pub/sub and backups in the simulation

Each feature registers its part of the simulation in one file, and four older features gained a checker and mutants that way.

## Problem

[The simulation](cluster-simulation.md) had two fixed shards and only the basic types. Its tables of activities, faults, profiles and mutants were shared, so every
new feature would have edited the same five files.

## Design

A feature is enabled by its own profiles, and in a share of the schedules without a profile. The basic profiles enable none, so that their mutants keep their rates.

| Feature | Check | Alternative |
| --- | --- | --- |
| Spares | The existing checks, while clients and faults follow the controller's assignments. One replica of the whole cluster may lose data, because two victims could meet in one shard. | |
| Streams | A thirteenth key of the model, with a consumer group. Entries are known by their values, since IDs depend on the clock. | A checker of its own would miss transactions that also write other types. |
| Sharded pub/sub | A script appends each message to a list and publishes its position. Positions must be consecutive within a subscription, and match the final list. | "At most once" alone would accept a subscription that silently gets nothing. |
| Backup | One of the backups is restored under further faults. Its keys enter the history as a read that lasted as long as the backup. | Reading the files would leave out the restore. |

Spares, pub/sub and backups turn `FLUSHALL` off, so those three pairs are not covered.

## Mutants

| Mutant | Failed schedules of its profile |
| --- | --- |
| A released node keeps its replica | 26 of 40 |
| A retiring leader stays in its group | 1 of 40 |
| A new entry wakes no reader | 12 of 40 |
| A delivery leaves the position of its group | 30 of 40 |
| An uncommitted message is delivered | 3 of 40 |
| A relayed subscription outlives a handoff | 20 of 40 |
| A backup copies a slot that is being imported | 1 of 22 |
| A restore keeps the previous keys | 30 of 40 |
| A slot serves while a restore loads it | 2 of 2 |

A backup that took the owned slots from the controller's status survived 200 schedules. The node checks the ownership again, so the mutant has to remove both guards.
