# `recover-controllers` used only its first seed

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** It failed with a paused first seed.

**Cause.** It called that address directly.

**Fix.** It selects its seed as the other commands do.

**Test.** `TestRecoverControllersUsesTheFirstSeedThatAnswers`.
