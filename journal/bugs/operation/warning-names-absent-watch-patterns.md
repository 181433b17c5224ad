# A warning named `--require-watch` in a cluster without patterns

**Found by** an independent test of the status page in a browser.

**Cause.** It assumed that the catalog holds only those, but it also has the archive's settings.

**Fix.** It names the patterns only if there are any.

**Cost.** None.

**Test.** `TestCatalogWarningNamesOnlyPatternsThatExist`.
