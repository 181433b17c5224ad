# Every backup failed over a round trip of more than 150 ms

**Found by** an independent test of upgrades, on real processes behind a delaying proxy.

**How it showed.** With 160 ms between the nodes, `backup` failed after 60 s with "no cut of all shards succeeded". Release 0.4.0 succeeded there.

**Cause.** The holds of a cut last for one round trip of the coordinator, and a leader ended each after 150 ms.

**Fix.** The coordinator measures its round trips, and asks for holds of up to twice the longest, between 150 ms and 1 s.

**Cost.** On such links, a cut delays replies by the round trip. It still fails beyond 1 s, and while a leader runs 0.5.0.

**Test.** `TestBackupIsOneCutOverLongRoundTrips` in `test/archive`. The expected failure `long_round_trip_fails_backup` shows what remains. At 1.2 s, the coordinator's call of `member.health` already times out.
