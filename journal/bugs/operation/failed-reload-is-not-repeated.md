# A renewed certificate was never loaded if its first reload failed

An issuer whose clock was 5 s ahead wrote a certificate that was not yet valid. Every process refused it once, and kept the old one until that expired. A router only logged this.

**Cause.** The file watch started one reload for each change of the contents.

**Fix.** A failed reload is repeated every 5 s.

**Test.** `TestFailedReloadIsRepeatedUntilItSucceeds`.
