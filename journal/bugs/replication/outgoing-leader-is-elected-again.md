# With slow syncs, a leader that was being moved won the elections of its own transfers

**Found by** an independent test of joint changes: with syncs of 400 ms, 3 of 6 moves of a leader took over 70 s.

**Cause.** The tester suspected `planJointEntry`, but in the simulation the joint change began within 8 s. The transferee's election outlasted `voteTimeout`, all voters campaigned, and the lowest member ID won.
That could be the outgoing leader, up to nine times in a row. A longer timeout of the transfer changed nothing.

**Fix.** An outgoing voter defers its campaign, as a degraded one does. The slowest of 20 simulated moves fell from 18 s to 10 s at 400 ms, and from 31 s to 12 s at 450 ms. It was not repeated on real processes.

**Cost.** A failover during a joint change takes about 0.3 s longer if only that voter can win.

**Test.** `TestRemovedLeaderHandsOverWithSlowSyncs`.
