# A live import could not reach a source with null endpoints

**Found by:** an independent test of import and export.

**Symptom:** With `cluster-preferred-endpoint-type unknown-endpoint`, it dialed its own machine.

**Cause:** An empty host in `CLUSTER SLOTS` or `MOVED` was used as it was.

**Fix:** It now means the host of the node that answered.

**Test:** `TestSourceWithNullEndpointsIsImported` and `TestRedirectWithoutAHostKeepsTheHost`.
