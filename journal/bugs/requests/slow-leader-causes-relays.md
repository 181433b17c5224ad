# Relays kept starved shards overloaded after their load had ended

**Found by** a count of TCP connections during the [collapse of starved shards](overload-collapses-starved-shards.md): 24 routers opened 700 a second, also after the overload.

**Cause.** A leader that was silent for 850 ms got a relay, and for the next 10 s so did each one that was silent for 200 ms. The router dropped the relay at the leader's next answer, usually during its TLS handshakes.
Those delayed all nodes of the core, and so caused the next relays.

**Fix.** Once the leader has answered before its relay, its open stream is not relayed until it has answered in time for 5 s. The same test opened about 20 connections a second.

**Cost.** A link that breaks within those 5 s is relayed only when its stream closes, after 2 s.

**Test.** `TestLeaderThatAnswersLateCausesOneRelay` in `internal/shardclient`.
