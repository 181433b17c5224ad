# Other shards redirected to the leader on a failed machine for seconds

**Found by** an independent check of recorded requests. After a machine with a leader and a controller lost power, `MOVED` named that leader for up to 4 s after its successor's election.

**Cause.** A node left the map stream of a silent controller only one heartbeat interval after a reply had shown a newer map version.

**Fix.** It leaves the stream 250 ms after that reply. A follower's next heartbeat can still be 2 s away, so about 2.3 s remain in the worst case. A stream that has delivered nothing yet keeps the longer limit, because its first update may be the whole map.

**Cost.** A node reconnects if its controller is over 250 ms behind.

**Test.** `TestNodesLeaveTheMapOfASilentController` in `test/control`.
