# A reload accepted a `ca.pem` whose second certificate was truncated

**Found by** an independent test of the operator's procedures.

**How it showed.** The reload succeeded, although the node did not trust the second authority.

**Cause.** `AppendCertsFromPEM` succeeds if it finds any certificate.

**Fix.** Every certificate that begins in the file must parse.

**Test.** `TestReloadRefusesFilesThatPeersWouldNotAccept`.
