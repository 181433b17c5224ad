# One user could take all relayed streams of a node

**Found by** a reading of the limit on relayed streams. A test then showed it.

**Cause.** The limit admitted streams in the order of their arrival, and the leader did not know their users.

**Fix.** Both nodes evict the oldest stream of a user who has at least two more than the new stream's user. From cluster version 6 on, the follower names that user.

**Cost.** A second stream name on the peer port. Four streams above the limit while evicted ones close.

**Test.** `TestUserWithAllRelayedStreamsExcludesNoOther`.
