# An import trusted the slot map of one source node

**Found by** an independent test of imports, on real processes.

**How it showed.** A primary was cut off from its peers and replaced. The importer kept following it with a lag of 0, and `--finish` succeeded without the successor's writes: 200 of 200 keys were out of date.

**Cause.** The importer took the map of the first node that answered, and `--finish` required an answer from all of `--source` only for a standalone source.

**Fix.** It reads the map of every node, takes the primaries with the highest config epochs, and saves those epochs. `--finish` fails unless every node of `--source` answers with the same primaries. Nodes of two clusters are refused.

**Cost.** Twice a second, every source node answers `CLUSTER SLOTS` and `CLUSTER NODES`. A silent node delays the detection of a failover by up to 3 s.

**Test.** `TestImportTrustsOnlyThePrimaryWithTheHighestEpoch` and `TestImportRefusesNodesOfTwoClusters` in `test/importexport`.
