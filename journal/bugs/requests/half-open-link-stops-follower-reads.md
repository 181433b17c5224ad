# A half-open link to the leader stopped a follower's reads

**Found by** an independent test of network faults.

**How it showed.** A firewall forgot the established connections between the replicas. The shard wrote again after 2 s, but the followers held and refused every read for over 10 minutes.

**Cause.** A follower with a leader never timed out its own link, although that link carries its read requests. Heartbeats arrive on the other connection.

**Fix.** After three read requests in a row without an answer, the follower closes the link and dials again.

**Test.** `TestFollowerReplacesAHalfOpenLinkToItsLeader`.
