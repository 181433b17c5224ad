# A follower with an apply backlog won a failover, and the shard served nothing for 15 s

**Found by** an independent test of the core with slow disks.

**How it showed.** Each file operation of one follower took 5 ms longer, so its store fell 110 MB behind its log. After a kill of the leader it won the election, and applied its backlog for 15 s beside a current replica.

**Cause.** A candidate defers only with a backlog of over 4,096 entries, whatever their size. A leader handed over only if a single batch took 3 s.

**Fix.** An elected leader that has not applied its inherited log after 1 s hands over to a follower that has. That successor has no backlog, so the leadership cannot circulate.

**Test.** `TestElectedLeaderWithAnApplyBacklogHandsOver`. On real processes, the handover followed the election by 1.0 s.
