# No leader notices for node-redis

Nodes no longer send `SMIGRATED`, because node-redis answered it by running queued commands on another shard.

[The notices](failover-of-clients.md) took node-redis off a killed leader in 0.4 s, and off a paused one in 0.8 s. But it relocates the commands that it has queued to the announcer.
That committed transactions without their `WATCH`, and could flush the wrong shard. A guard with two timeouts and a table of transaction hashes still had four known failures.

| Option | Result |
| --- | --- |
| Refuse shard-wide writes on a notified connection for its lifetime | It leaves the lost watches. |
| Make notices optional | It keeps the guard and its failures for those who enable them. |
| Remove them | Chosen. |

The cost is the failover that node-redis has with Valkey. With a write every 10 ms on loopback, the longest gap after a kill was 5.6 to 6.0 s in three runs.
It stayed on a paused leader for the whole 15 s of one run. `socketTimeout` with `pingInterval` gave 5.1 s after a kill, and did not help after a pause.
