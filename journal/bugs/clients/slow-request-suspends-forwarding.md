# One slow request suspended the forwarding of all clients

**Found by** an independent test of the stock clients.

**How it showed.** For 10 s after a forwarded pipeline had timed out, half of another client's pipelines got `UNAVAILABLE`.

**Cause.** Every timeout counted as a failed leader.

**Fix.** After a timeout the node pings the leader, and suspends forwarding only without an answer in 100 ms.

**Test.** `TestTimeoutOfAResponsiveLeaderSuspendsNoForwarding` (removed in 95bd76b0).
