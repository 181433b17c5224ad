# A shard whose replicas all leave 0.4.0 at once is down until they are compared (open)

**Found by** a review of the documented limits.

**Symptom.** The leader of a store of 200 MiB read 656 MiB before it served, and 92 MiB after an ordinary restart.

**Cause.** A store that 0.2.0 restored can have lost overwrites without a trace, and 0.4.0 did not record where a store came from. So each one is compared with its peers, once.

**Why it is open.** Any key may be among the lost overwrites, so an answer before the comparison can be wrong, and a write that derives from it makes the loss permanent.
Serving each slot after its own comparison would shorten the outage of most keys but not of the last, and needs a verdict for each slot in every reader of the store. It was not built.
The documented upgrade of one node at a time has no such outage.

**Test.** `upgrade_of_all_replicas_waits_for_comparison.py` in `test/knownbugs`.
