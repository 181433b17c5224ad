# A restore accepted a newer backup, a list of tags, or a backup that a prune could delete

Three checks before a restore were missing.

**Cause.** The manifest had no cluster version. `--tag` took `{a},{b}` for a key with the tag `a`. A restore into empty slots ignored a failed marker.

**Fix.** The manifest stores the highest version of its snapshots, and each inspection compares it with the shard's. Such a backup has format 4, because
0.4.0 would ignore the field. Several tags are refused. A failed marker always needs `--without-marker`, under which a prune can still interfere.

**Test.** `TestRestoreRefusesABackupOfALaterClusterVersion`, `TestTagRestoreIsAtomicAndLeavesOtherTags` and `TestRestoreWithoutItsMarkerDeletesNoKey`.

**Mixed releases.** The `backup` command of 0.4.0 wrote format 3, without the catalog, for a cluster of version 5. A node now refuses a command below its
cluster version (`TestNodeRefusesABackupCommandThatIgnoresItsClusterVersion`). A backup without a version passed the comparison with a shard of 0.2.0, which
reports none either. A restore now needs at least version 4 (`TestRestoreRefusesShardsBeforeRelease060`).
