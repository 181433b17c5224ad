# A pause of the destination's leader counts as divergence (open)

**Found by** an independent test of migrations, with writes at 70% of the import limit. 0.5.0 has it too. No data is lost.

**Symptom.** The policy `refuse` rolls back a migration that converges. With `throttle`, a needless throttle lasts under 2 s.

**Cause.** `rateMeter.addSample` takes a window of 1.5 s as saturated if each half has any progress. Up to 0.75 s of an outage then counts as capacity.

**Not attempted,** for lack of time.

**Test.** The expected failure is `paused_destination_counts_as_divergence`.
