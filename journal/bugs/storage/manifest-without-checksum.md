# One flipped bit in a manifest passed `backup check`, and prune then deleted needed data

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** The bit was in the name of a dependency.

**Cause.** The manifest had no checksum, a restore and prune took the dependencies from different files, and prune deleted beside a broken chain. It also
counted a backup as restorable without reading its data.

**Fix.** New manifests have a checksum, which 0.3.0 ignores. Reading an index compares its dependencies with the manifest. Prune changes nothing while a kept
backup is broken or the newest fails a full check. Cost: a prune that expires a backup reads the newest one.

**Test.** `TestPruneDeletesNothingBesideADamagedBackup`.
