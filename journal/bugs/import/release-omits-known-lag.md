# `import release` did not name writes that the importer knew it lacked

With the followed replica down, the importer showed a lag of 143 kB, and a later release opened the slots without 200 of 600 writes and without a warning.

**Cause.** The primary's offset was only printed. Since the importer follows a replica by default, the loss of that replica stops it for any length of time.

**Fix.** Each poll saves an offset that has not been received, also that of a promoted replica, and the release names the difference. Writes after the last poll stay unknown.

**Test.** `TestReleaseNamesWritesThatWereNeverReceived`.
