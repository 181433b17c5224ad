# `status` prints no report if the controllers' leader drops large packets (open)

**Found by** an independent test of the operator's tools, and repeated in an audit of its leads.

**How it showed.** A firewall dropped that leader's packets above 1,400 bytes. `slotkv status` failed with "no leader answered" after 78 s, or after 28 s with one seed.

**Cause.** Heartbeats still pass, so the controllers keep their leader. The command uses the direct status only if they have none.

**Fix.** None was tried.

**Test.** The known bug `status_fails_without_large_packets`, which stalls those responses in a proxy.
