# `slotkv status` fails while the controllers' leader loses its large packets (open)

**Found by** an independent test of the operator's tools.

**How it showed.** A filter dropped the packets above 1,200 bytes from that leader's port. The command failed after 78 s with "no leader answered", and showed no shard.

**Cause.** Small messages keep it the leader, and the command prints the nodes' own status only if no controller leads.

**Fix.** None was tried. The command could print the nodes' status after its last attempt, but the leader would stay unusable for any large answer.

A related suspicion did not show: the 75 ms of `pingTimeout` count a distant leader as unreachable, but its attempt continues. With round trips of 100 and 200 ms
to and between the controllers, `status`, `shard add`, `migrate`, `verify`, `ok-to-stop` and a failover of the controllers all succeeded (one run each).

**Test.** The expected failure `status_fails_if_leader_drops_large_packets`.
