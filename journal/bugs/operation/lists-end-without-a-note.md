# Lists of routers, keys and migrations ended without a note

**Found by** an independent test of the status page in a browser.

**Cause.** Each had a limit, and no count of the rest.

**Fix.** The page, `status` and `top` say where a list is cut, and which command shows it whole.

**Cost.** None.

**Test.** `TestPageCountsOmittedRoutersKeysAndMigrations`, `TestTruncatedListsSaySo`.
