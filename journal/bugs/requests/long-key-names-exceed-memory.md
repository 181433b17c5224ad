# Keys with names of megabytes take a node beyond `--memory` (open)

**Found by** an independent test of migrations.

**Symptom.** After 60 writes of keys with names of 4 MB, a node with `--memory 256MiB` had peaked at 942 MiB, and reached 632 MiB after a restart.

**Cause.** The name is part of the storage key, and Pebble and the point reader keep the smallest and largest key of each table. They were 329 of 471 MB in a heap profile.

**Tried and reverted** (6f97edac). The store measured those bounds, and refused a client's further long names with `OOM`. The peak fell to 219 MiB. But an independent check found refusals
on a shard that held one long member at a time, and an import that failed midway. The default memory also refused three names of 26 MB, which `TestLongKeyNamesMigrateVerifyAndRestore` stores.

A later heap profile after 60 and 120 such keys had 164 and 279 MB in Pebble's own table metadata, and 141 and 279 MB in the point reader's copy of each largest key. Removing
that copy would halve the growth but not bound it, so it was left.

A limit on names would break programs that follow the manual of 0.3.0, which allows 32 MB for any argument.
Storing a long name under its hash would change the stored format, and needs a conversion of existing keys.

**Test.** The known-bug script `long_key_names_exceed_memory`.
