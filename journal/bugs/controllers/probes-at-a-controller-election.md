# An election of the controllers made every node probe all shards

**Found by** a zone's power loss on 60 machines. Every surviving machine used one core more from 0.5 to 2.5 s after it, and five writes to a shard on two saturated machines missed their deadline.

**Cause.** A node that had given the slot map to a client began to probe 40 shards a second at its first failed heartbeat. Each probe went to another node, so it needed a TLS handshake.

**Fix.** The probes start after 4 s without controllers. They only find moved slots, whose former owner redirects meanwhile. On one machine, 120 idle survivors used 3.2 CPU seconds in the first 2 s instead of 7.5.

**Test.** `TestElectionOfTheControllersCausesNoProbe`.
