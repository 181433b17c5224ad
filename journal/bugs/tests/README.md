# Bugs of tests

Common causes:

- A test on real timers assumed that no process stalls.
- The simulation reached a case only by chance, or counted an unchecked history as passed.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [The test of a new group's first leader failed on a stalled machine](first-peer-test-asserts-speed.md)
- [Four tests of a replica failed when a stall changed the leader](replica-tests-need-a-stable-leader.md)
- [The simulation of the Raft core reached a required case only by chance](simulation-covers-rejoin-by-chance.md)
- [The simulation passed histories that it had not checked](simulation-passes-unchecked-histories.md)
- [The simulation compared DBSIZE with an outdated listing](token-expires-between-scan-and-dbsize.md)
- [The fault test of WATCH timed out when its load ended](watch-fault-test-loses-its-load.md)
