# A damaged imported table still stops its shard if all stores are set aside first (open)

**Found by** an independent check of [the earlier fix](bug-damaged-import-is-not-salvaged.md), in 5 of 5 runs. It is no regression.

**Cause.** The salvage of the store fails before the replay reaches the table, in two cases.

- The shard has had no checkpoint. Its store has index 0, the log begins after entry 1, and the salvage reads from index 1.
- The table's footer is damaged on every replica. The salvage must copy its range, although the replay clears those slots.

**Fix.** None was tried, for lack of time. The first case needs a salvage that restores an empty state at index 1.

**Test.** The expected failure `import_is_not_salvaged_after_stores_are_set_aside`. Its `--metadata`, which shows the second case, is run only by hand.
