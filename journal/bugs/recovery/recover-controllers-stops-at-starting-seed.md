# `recover-controllers` failed if its first seed was starting

**Found by** an independent test of the operator's tools, as a lead.

**Cause.** A node answers on its client port before it has registered the method, and the command took that refusal for final.

**Fix.** It tries the next seed.

**Test.** `TestClientLeavesASeedThatIsStarting`.
