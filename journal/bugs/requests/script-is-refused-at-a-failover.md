# A script of 0.7 s or more can be refused at a failover (open)

**Found by** an independent test of the router. A script of 0.7 to 0.8 s got `UNAVAILABLE` at one paused leader.

**Cause.** The failover took 0.6 s or more, and the script then started again. The router fences a write at 1.65 s unless it has counted 0.9 s of its own work, and its count lags by up to 0.5 s.
With a failover of 0.62 s, scripts of 0.4 to 0.9 s succeeded, and one of 1.04 s was refused.

**Why it stays.** At 1.65 s the router cannot know whether the script needs 10 ms or 1 s more. Waiting [made clients with a timeout of 2 s apply it twice](short-script-extends-the-deadline.md).
The refusal is true, and a retry succeeds. A longer `--request-timeout` avoids it.

**Test.** `TestOnlyLongWorkOfItsOwnExtendsADeadline` holds the rule. The expected failure is `long_script_is_refused_at_failover`.
