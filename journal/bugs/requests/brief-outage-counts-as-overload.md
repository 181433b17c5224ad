# After brief link outages, a router refused requests as overload

**Found by** an independent test of the [limit on congested streams](overload-collapses-starved-shards.md), which had caused it. Five of twelve outages of 550 ms cost 606 reads and writes.

**Cause.** By reading: the outage used up the 400 ms for which a call may wait for the window, and reads preferred a full stream.

**Fix.** That time restarts while no replica is usable, and reads avoid a full stream. The finder's script passed twice.

**Cost.** None measured.

**Test.** `TestOutageDoesNotCountTowardsTheWaitForTheWindow` (removed in de38e336) covers the first part.
