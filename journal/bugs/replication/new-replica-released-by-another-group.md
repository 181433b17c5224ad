# Another group with the same shard ID released the replicas of a new shard

**Found by** a test that hung in a loaded CI run.

**How it showed.** A new shard was killed just after `shard add`, and restored controllers gave its ID to other nodes. On their return, its nodes deleted their replicas.
The logs of the CI run were gone. 112 plain repetitions passed; a delay of 50 ms between the replicas gave the same hang.

**Cause.** A replica that did not know its group ID to be committed sent none, and any group accepts such a request. The shard also counted as serving before a majority had stored the ID.

**Fix.** The request takes the ID from the log, committed or not, and a leader reports that it serves only once the ID is committed.

**Test.** `TestAnotherRaftGroupReleasesNoReplicaOfANewShard`. The call that hung now has a timeout.
