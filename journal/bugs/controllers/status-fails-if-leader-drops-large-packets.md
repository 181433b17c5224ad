# `slotkv status` showed nothing while the controllers' leader lost its large packets

**Found by** an independent test of the operator's tools.

**How it showed.** A filter dropped the packets above 1,200 bytes from that leader's port. The command failed after 78 s with "no leader answered", and showed no shard.

**Cause.** Small messages keep it the leader, and the command printed the nodes' own status only if no controller led.

**Fix.** If that leader has not returned the status after 13 s, the command prints the nodes' own with a warning that names the cause. Its exit code stays non-zero,
because the leader is unusable for any large answer until the network is repaired or the leader is stopped.

**Cost.** The command's second attempt waits 10 s for a slow leader, instead of 30 s.

A related suspicion did not show: the 75 ms of `pingTimeout` count a distant leader as unreachable, but its attempt continues. With round trips of 100 and 200 ms
to and between the controllers, `status`, `shard add`, `migrate`, `verify`, `ok-to-stop` and a failover of the controllers all succeeded (one run each).

**Test.** `TestStatusComesFromTheNodesIfTheControllerLeaderReturnsNone`.
