# A migration that reused an ID made the first one hand off without its keys

**Found by** an independent test of restored controllers.

**How it showed.** The controllers were restored from copies that preceded a running migration, while its two shards were paused. A migration from a third shard to the same destination got the same ID. 2,710 of 3,000 acknowledged keys were lost. With the same source, the second migration reported success without moving.

**Cause.** The shards and the controllers identified a migration by its ID alone. The second source took the first import's cursor for its own, found no key after it, and sent the last chunk.

**Fix.** An entry acts on a record only if `IsSameMigration` (`protocol/identity.go`). The second `BeginImport` is rejected, and its `Discard` only fences. That changes decisions at apply, so each entry carries the cluster version of its proposal, and entries below version 4 replay as before. The rejection of `BeginImport` beside a live import changes no state, so it holds at every version.

Once the controllers have reused the IDs, their epoch no longer shows that they are behind, and the map stayed wrong. They now rebuild when a source reports another migration under a known ID, when a shard's newest ID belongs to other shards, and when a source refuses a migration as outdated, which used to stay active for ever.

Refusing migrations while any shard is silent would also have worked, but one dead shard would then stop all rebalancing.

**Test.** `TestMigrationsWithOneIDKeepTheirData` in the protocol's simulation, and `TestRestoredControllersReuseAMigrationIDWithoutHarm`.
