# A reload accepted a certificate with which the node could not rejoin

**Found by** an independent test of the operator's procedures.

**How it showed.** Renewed certificates allowed only server authentication. Established connections hid that until a machine restarted.

**Cause.** The check used Go's default key usage.

**Fix.** A host certificate must verify for server and for client authentication.

**Test.** `TestReloadRefusesFilesThatPeersWouldNotAccept`.
