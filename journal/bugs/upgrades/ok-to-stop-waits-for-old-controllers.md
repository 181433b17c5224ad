# `ok-to-stop` waited for an hour beside controllers before release 0.3.0

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** The documented upgrade loop repeated "does not serve method" until `--timeout`.

**Cause.** The command now reserves by default, and an unknown method counts as an unavailable controller.

**Fix.** If the controllers serve the status but no reservation, the error is final and names `--reserve 0`. With three seeds of release 0.2.0, it came after 75 s.

**Test.** `TestOKToStopDoesNotWaitForControllersWithoutReservations` (removed in 705b7459).
