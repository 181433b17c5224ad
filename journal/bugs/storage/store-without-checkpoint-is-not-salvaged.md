# A shard without a checkpoint was not salvaged

**Found by** an independent check of [the salvage of imported tables](damaged-import-is-not-salvaged.md).

**How it showed.** All three replicas of a new shard read a different flipped bit in an imported table, and set their stores aside. They logged
"the requested entries are no longer in the log" forever, although every log was complete.

**Cause.** Such a store has index 0, the log begins after the genesis entry 1, and the salvage read from index 1.

**Fix.** The salvage restores an empty state at index 1. The replay then writes every key and ingests every table.

**Test.** `TestDestinationWithoutACheckpointIsSalvaged`.
