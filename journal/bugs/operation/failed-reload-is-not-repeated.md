# A renewed certificate was never loaded if its first reload failed

An issuer whose clock was 5 s ahead wrote a certificate that was not yet valid. Every process refused it once, and kept the old one until that expired.

**Found by** a test of unreleased work after 0.5.0.

**Cause.** Each signal started one reload.

**Fix.** A failed reload is repeated every 5 s.

**Cost.** None.

**Test.** `TestFailedReloadIsReportedAndRepeatedUntilItSucceeds`.
