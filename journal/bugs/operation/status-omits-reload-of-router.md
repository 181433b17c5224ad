# The status omitted a router's failed reload

A router that got SIGHUP with a truncated certificate only logged it. Nothing warned of its certificate's expiry either.

**Found by** an independent test of the guards and limits.

**Cause.** A router's report had no field for either.

**Fix.** Routers and nodes derive the same warnings, and the report carries them. The status has one warning for all routers, because any user can send a report.

**Cost.** An optional field in the report.

**Test.** `TestFailedReloadIsReportedAndRepeatedUntilItSucceeds`.
