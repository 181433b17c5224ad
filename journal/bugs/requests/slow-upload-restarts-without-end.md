# On a slow link, a large write restarted without end

**Found by** an independent test of the router. At 8 Mbit/s, a `SET` of 5 MiB had no reply after 45 s.

**Cause.** Pings waited behind 4 MiB in the socket, so the router switched between its stream and a relay. Each switch restarted the upload, whose chunks extended the deadline.

**Fix.** The socket holds about one unsent chunk, the node acknowledges each chunk with an empty credit, and a repeated upload extends no deadline. Routers of 0.5.0 ignore an empty credit.

**Cost.** A few bytes for each chunk. An upload of over 1 s that meets a failover or a redirect is refused.

**Test.** `TestRepeatedUploadsDoNotExtendTheDeadline`, `TestLargeRequestIsRefusedWhenItsMemoryComesTooLate`.
