# `ok-to-stop` said that a replica that was catching up did not answer

**Found by** a developer, during a rebuild of 2.7 GB on separate machines.

**How it showed.** `status` said that the same replica was catching up. The refusal itself was right.

**Cause.** Inferred, not reproduced: the check gives each member 1 s, and `status` uses the leader's view.

**Fix.** The check uses that view for a silent learner too.

**Test.** The case "slow learner" of `TestGroupKeepsAMajorityOfHealthyVoters`.
