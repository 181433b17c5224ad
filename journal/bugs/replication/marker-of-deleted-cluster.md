# A deleted cluster's durability markers stopped another cluster at its paths

**Found by** an independent test of operators' mistakes on real processes.

**Symptom.** A trial cluster was deleted, and the directories of a new one with the same addresses were renamed to its paths. Every replica
claimed to have lost writes, and neither waiting nor `trust-disks` helped.

**Cause.** A marker did not name its Raft group, so it counted as evidence against any shorter log at its path.

**Fix.** The marker is named after the group ID. A marker that is named after a path, as those of earlier releases are, no longer condemns a
log that has a group ID; that log needs the positions of its peers.

**Test.** `TestMarkersOfADeletedGroupDoNotAffectAnotherAtItsPaths` failed before.
