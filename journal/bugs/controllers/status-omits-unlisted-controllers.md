# `status` omitted voters that `--controllers` no longer listed

**Found by** an independent test of the operator's commands.

**How it showed.** Two of five controllers were removed from the topology file. `status` was healthy, although one more failure stopped the group.

**Cause.** It listed the configured addresses, and the Raft group kept five voters.

**Fix.** It lists every member, so those that are down get their warning.

**Test.** `TestStatusListsAVoterThatTheFlagOmits`.
