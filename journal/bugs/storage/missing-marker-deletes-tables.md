# A start without one empty file deleted every table

Without `marker.manifest.*`, 0 of 201 MiB of tables remained, and a stray `marker.txt` set an intact store aside.

**Cause.** Pebble creates a new database if it finds no marker, and deletes the old tables as obsolete. Every error of its `Open` without an
errno counted as corruption, except for two message texts.

**Fix.** A start recreates both markers, from the newest MANIFEST if that has two whole records, and otherwise reports corruption before Pebble
writes. Only reporting corruption would have cost a salvage. Listings omit foreign `marker.*` files and malformed `OPTIONS` files. An untyped error
counts as damage only if a read-only open fails with the consistency check and succeeds without it.

**Test.** `TestNoMissingFileDeletesData` removes each file of a store in turn. `TestStrayFilesAreIgnored` and `TestOnlyDamageIsReportedAsCorruptionByOpen`.
