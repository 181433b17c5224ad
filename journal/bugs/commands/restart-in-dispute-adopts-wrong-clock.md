# A restart during a dispute adopted the wrong clock

**Found by** an independent test on real processes, with random faults of one zone's clocks.

**Symptom.** One zone was down, and a second had jumped ahead by 2 s, so the shards refused TTLs. When the third zone restarted, the refusals ended, and 31 locks were granted twice. A jump of a day would have expired every shorter TTL.

**Cause.** A node that starts without a majority takes the time of a confirmed peer. Only the leader knew of the dispute, and only for its term.

**Fix.** The leader reports a dispute to its followers. Until a majority agrees, they give their time only to confirmed nodes, which still need it to correct a replica by the two others.

**Test.** `TestRestartDuringADisputeAdoptsNoWrongClock`.
