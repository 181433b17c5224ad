# A request that arrived during the last paced poll waited for the next arrival

**Found by** `TestReplayedRestoreRequestsChangeNothing` on virtual time: `SCRIPT EXISTS` got no reply for 90 s. No release has it.

**Cause.** When pacing ends, `EPOLL_CTL_MOD` enables the sockets' `epoll` set again. That does not announce input that arrived after the last poll,
and no other client sent anything.

**Fix.** The poller polls once more after that call.

**Test.** `TestInputDuringTheLastPacedPollIsAnnounced` (removed in eb006d96) in `internal/server/clientconn`.
