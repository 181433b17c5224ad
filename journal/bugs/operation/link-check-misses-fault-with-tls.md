# With TLS, `status` misses a link that passes only small packets (open)

**Found by** an independent test of the check of idle links.

**Cause.** The large echo's timeout closes its connection, and the small one then needs a TLS handshake, whose packets are large too. The follower takes that for a leader that is down.

**Not attempted.** Raft's heartbeats could show that small packets pass, but a starved leader would then look like a bad link.

**Test.** The known bug `link_check_misses_mtu_fault_with_tls`.
