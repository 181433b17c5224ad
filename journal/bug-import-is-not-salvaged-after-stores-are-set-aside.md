# An imported table with a damaged footer on every replica still stops its shard (open)

**Found by** an independent check of [the earlier fix](bug-damaged-import-is-not-salvaged.md). It is no regression.

**Cause.** The salvage of the store fails before the replay reaches the table. It must copy the table's range, although the replay clears those slots.

**Fix.** None was tried, for lack of time. The salvage would have to prove from the log that the replay replaces the unreadable range.
The [case without a checkpoint](bug-store-without-checkpoint-is-not-salvaged.md) is fixed.

**Test.** The expected failure `import_is_not_salvaged_after_stores_are_set_aside`.
