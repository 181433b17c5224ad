# `cluster down` appeared as crashes, without an outage

**Found by** an independent test of the status page in a browser.

**Cause.** The controllers stopped with the nodes, so no leader received their announcements. The next leader knew only the outages that had been announced.

**Fix.** Controllers stop last. A new leader dates the outage of a shard whose majority is down from its last process event. Nodes that stop when the controllers have no majority still "could not announce" it, and an outage lasts until a leader sees its end.

**Cost.** `cluster down` has one more step.

**Test.** `TestHistoryShowsAStopOfTheWholeCluster`.
The expected failure of what remains is `stop_without_controllers_appears_as_crash`.
