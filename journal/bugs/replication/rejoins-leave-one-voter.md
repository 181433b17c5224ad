# Two rejoins could leave one voter, which acknowledged writes alone

**Found by** an independent test of operators' mistakes on real processes.

**Symptom.** One follower was being rebuilt, and the other started once on a mistyped directory. The leader then acknowledged a write while
both followers were paused. Two extra processes with the followers' addresses had the same effect.

**Cause.** The leader removed the previous member of a joining address whenever a majority of the remaining voters answered, and it is a
majority of itself. It also kept a join request after its sender had gone.

**Fix.** A voter is removed only if a quorum of the rest is still a majority of the listed replicas, so a second rejoin waits for the first
promotion. A join request is dropped once the previous member answers.

**Test.** `TestSecondRejoinDoesNotLeaveOneVoter` and `TestJoinRequestExpiresWhenThePreviousMemberAnswers` failed before. Every simulated
removal now checks the size of the quorum.
