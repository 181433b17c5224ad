# A restore left its keys without their required watches

**Found by** a review of the documented limits.

**How it showed.** In a cluster that had ever had a pattern of `--require-watch`, the restored keys of another cluster accepted transactions without `WATCH`.

**Cause.** A restore set only the sections of the catalog that had never been set.

**Fix.** It adds the backup's patterns to those of another cluster, and fails before any deletion if they exceed the limit together. The backup's own cluster keeps a later change, which its operator has made for these keys.

**Cost.** A pattern that was removed after a restore into another cluster returns with the next one.

**Test.** `TestRestoreAddsItsRequiredWatchesToThoseOfAnotherCluster` in `test/control`.
A restore of tags adds no pattern, which `tag_restore_omits_required_watch` shows.
