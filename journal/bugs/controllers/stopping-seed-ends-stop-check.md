# `ok-to-stop` exited early when its seed stopped

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** Its seed was stopped during a call, and it exited with "no leader answered", although the other seeds ran.

**Cause.** It took every error reply as final.

**Fix.** It repeats a call whose seed has reached no controller.

**Test.** `TestCommandsOutlastAFailureOfTheirOnlySeed`.
