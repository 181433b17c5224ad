# A replaced router outlived its successor

**Found by** two independent tests. A supervisor did not restart a crashed successor, and `cluster down` left the old process running.

**Cause.** The old process reaped its successor, and went on serving its TLS connections without a listener.

**Fix.** All processes of a router share a pipe whose writing end only the newest holds. At its end of file the others stop as for `SIGTERM`.
Waiting for the child was rejected, because that exits regularly when it is replaced in turn.

**Cost.** A crash of the newest process also closes the connections of the older ones, between requests.

**Test.** `TestReplacedProcessReloadsItsCredentialsAndStopsWithTheNewest`.
