# Keys with names of megabytes took a node beyond `--memory` (partly fixed)

**Found by** an independent test of migrations.

**Symptom.** After 60 writes of keys with names of 4 MB, a node with `--memory 256MiB` had peaked at 942 MiB, and reached 632 MiB after a restart.

**Cause.** The name is part of the storage key, and Pebble and the point reader keep the smallest and largest key of each table. They were 329 of 471 MB in a heap profile.

**Tried and reverted** (6f97edac). The store measured those bounds, and refused a client's further long names with `OOM`. The peak fell to 219 MiB. But an independent check found refusals
on a shard that held one long member at a time, and an import that failed midway. The default memory also refused three names of 26 MB, which `TestLongKeyNamesMigrateVerifyAndRestore` stores.

A later heap profile after 60 and 120 such keys had 164 and 279 MB in Pebble's own table metadata, and 141 and 279 MB in the point reader's copy of each largest key. Removing
that copy would halve the growth but not bound it, so it was left.

**Fix.** No command creates a key with a name above 64 KiB. The check follows the command, and the token of a transaction, which an independent test found missing. So a stored longer name can still be read, changed and deleted.
Migrations, restores and imports keep such names. Storing a long name under its hash would change the stored format, and needs a conversion of existing keys.

**Cost.** A program that creates longer names gets an error.

**Second fix.** The members and field names of large collections are part of storage keys too. No command adds one above 1 MiB. That is more than for a key, because job queues keep whole payloads as members of sorted sets.
After 240 MB of members, a node with `--memory 256MiB` peaked as follows, in one run each. The same bytes as hash values gave 228 MiB.

| Member | 64 KiB | 256 KiB | 1 MiB | 4 MB |
| --- | --- | --- | --- | --- |
| Peak | 214 MiB | 220 MiB | 256 MiB | 520 MiB |

**Cost.** A program that adds longer members gets an error, also for `SMOVE` of a stored one.

**Test.** `TestNoCommandCreatesAKeyWithALongName`, `TestStoredKeyWithALongNameStaysUsable`, `TestNoCommandAddsALongMember` and `TestStoredLongMemberStaysUsable`.

**Still open.** `RESTORE` and imports keep longer members, because a refusal would strand existing data. The known bug `long_members_exceed_memory` shows that.
The memory also still grows with the number of tables, so many gigabytes of members near the limit can exceed it.
