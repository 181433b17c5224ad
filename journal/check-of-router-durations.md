# Check of the router's tests that moved to virtual time

A reader who had not written them judged the changes to `internal/router/*_test.go` between e90286d8 and ca1d9ba3.

| Change | Verdict |
| --- | --- |
| 412fdf2c: five durations of transactions across slots are asserted only on virtual time | As strict. The default run was on virtual time before, and has the same limits. Only the run with the race detector lost them, where they measured the machine. Each limit separates a wait for a lock or a timer from no wait, which virtual time shows exactly. |
| 246e0363 raised a limit from 20 to 125 ms | Weaker, and a96732c6 has restored it. |
| 07ce9ae4 and 5440c5e0: two new tests with limits on virtual time | Nothing was lost. They count commits and timeouts, and cannot see a cost in CPU time. |
| ca1d9ba3: a key of `TestKeyspaceCommandsAndExpiryWaitForAPreparedPart` lives 2 s instead of 100 ms | **Weaker.** The decided part is committed within a second, so the key never expired under it. |
| The removed expectations of `CROSSSLOT` and of a refused `CLIENT ID` | They follow new features. |

With a sweeper that ignores the locks of parts, that test had failed for 6 of 8 seeds, and after ca1d9ba3 for none.
`TestKeyDoesNotExpireWhileAPreparedPartHasFoundIt` decides only after the expiry, and fails for all 8.

## The frameworks' timeout

`TestFrameworksRunThroughCutoversAndAFailover` keeps a request timeout of 30 s, because it kills a leader in real time, and an election on a loaded machine may exceed 1.8 s.
With `-router-timeout 1.8s` and no pause for the handover, it passed two of two runs at load averages of 191 and 164.

## Stock clients at the default timeout

`go test -tags extended ./test/clients -run TestStockClientsSeeNoFaultThroughARouter -router-faults 50 -router-timeout 1.8s` runs six libraries through 100 cutovers and 50 faults, with and without TLS.

| Commit | Load average at the start and the end | Result | Longest operation, s |
| --- | --- | --- | --- |
| 8f30469c | 132, 212 | passed | 0.99 |
| 115583a2 | 116, 89 | passed | 0.94 |
