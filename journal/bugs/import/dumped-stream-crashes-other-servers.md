# A dumped or exported stream with a string of 16,378 bytes crashed Redis 7

**Found by:** an independent test of import and export.

**Symptom:** Redis 7.2 accepted the `RESTORE`, and aborted at the next `XRANGE`.

**Cause:** Servers disagree on the size of the trailing length of a listpack entry at two string lengths. `DUMP` and the formats `valkey` and `redis`
wrote the newer form, although they are meant for older servers too.

**Fix:** Both formats now fail and name the entry, and the new formats `valkey-9.1` and `redis-8.8` write it. `DUMP` cannot know its reader, so such a
payload gets RDB version 65535, which slotkv accepts and other servers refuse. The cost is that the newest servers refuse it too.

**Test:** `TestDumpThatWouldCrashOtherServersHasAVersionThatTheyRefuse` and `TestPortableFileRefusesAStringThatServersEncodeDifferently`.
