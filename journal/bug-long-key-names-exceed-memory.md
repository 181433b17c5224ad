# Keys with names of megabytes take a node beyond `--memory`

**Found by** an independent test of migrations.

**Symptom.** After 60 writes of keys with names of 4 MB, a node with `--memory 256MiB` had peaked at 942 MiB, and reached 632 MiB after a restart.

**Cause.** Inferred, not profiled: the name is part of the storage key, and Pebble keeps the smallest and largest key of each table in memory and in its MANIFEST.

**Fix.** None; the bug is open, and no code was tried. A limit on names would break programs that follow the manual of 0.3.0, which allows 32 MB for any argument.
Storing a long name under its hash would change the stored format, and needs a conversion of existing keys.

**Test.** The known-bug script `long_key_names_exceed_memory`.
