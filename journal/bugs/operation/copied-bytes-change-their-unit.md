# A migration's copied bytes grew from 1.1 to 16 MB at its end

**Found by** an independent test of the status page in a browser.

**Cause.** Running migrations showed stored bytes, and ended ones uncompressed bytes.

**Fix.** Both show stored bytes, like `slotkv migrations`.

**Cost.** None.

**Test.** `TestCopiedBytesKeepTheirUnitWhenAMigrationEnds`.
