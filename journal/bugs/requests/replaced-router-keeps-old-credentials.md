# A replaced router kept its old credentials

**Found by** an independent test of the documented replacement of the authority. Every request on the TLS connections of the first process failed.

**Cause.** `systemctl reload` sends `SIGUSR2`, and the process that keeps the TLS connections gets no later signal.

**Fix.** A replaced process reads its credentials each second.

**Cost.** A few reads of small files each second.

**Test.** `TestReplacedProcessReloadsItsCredentialsAndStopsWithTheNewest`.
