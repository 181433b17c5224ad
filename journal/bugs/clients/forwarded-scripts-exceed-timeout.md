# A forwarded pipeline of scripts got `UNKNOWNOUTCOME`

**Found by** an independent test of forwarded pipelines, before their release.

**How it showed.** 100 scripts of 20 ms in one pipeline failed in a healthy cluster.

**Cause.** They were one group, with one timeout of 1.8 s.

**Fix.** A script counts as 32 of a group's 256 commands. Scripts of over 200 ms can still exceed the timeout together.

**Test.** `TestScriptsCountAsManyForwardedCommands` (removed in 95bd76b0) checks only the weights; the test on real processes passes too.
