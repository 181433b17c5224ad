# A leader with an old map reverted a finished replacement

**Found by** an independent test of the operator's tools.

**Symptom.** A follower that was cut off from the controllers led for a second, and committed the addresses of an earlier replacement. Every check passed afterwards, but the
new replica could not rejoin after the loss of its disk.

**Cause.** The node took its map for current if it reached the newest version that it had heard of, which was as old as the map. With the current map it did nothing, because no replica was retiring.

**Fix.** A leader asks the controllers for their map version, with a linearizable query, before its first change of the addresses in a term. Every earlier leader acted on a map up to that version.
A leader also restores addresses that an earlier release has reverted. Storing the map version in the membership would not have protected groups during an upgrade.

**Cost.** One request for the status in each term that starts a replacement. A replacement that Raft has not committed yet waits for the controllers.

**Test.** `TestLeaderWithAnOldMapRevertsNoReplacement` and `TestRevertedAddressesAreRestoredOnlyForTheCurrentVoters`.
