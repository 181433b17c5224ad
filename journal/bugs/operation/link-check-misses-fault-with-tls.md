# With TLS, `status` misses a link that passes only small packets

**Found by** an independent test of the check of idle links.

**Cause.** The large echo's timeout closes its connection, and the small one then needs a TLS handshake, whose packets are large too. The follower takes that for a leader that is down.

**Fix.** Under TLS the small echo has a connection of its own, which each check keeps open. On real processes with TLS the warning came after 15 s. Raft's heartbeats could show that small packets pass, but a starved leader would then look like a bad link.

**Cost.** One connection for each follower under TLS, and a second call every 10 s. A fault that begins before a follower's first check of a leader is still missed with TLS.

**Test.** `TestBrokenCallLeavesTheReservedConnectionOpen`.
