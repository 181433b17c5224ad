# A drain asked for a standby that was running (partly fixed)

**Found by** an independent test of the operator's tools, which reinstalled machines in turn under the same addresses.

**Cause.** No automatic choice takes the address of a replaced controller, because outdated configurations still name it. The refusal did not say so.

**Fix.** It names that standby, and the command `controller replace --with`, which accepts it.

**What remains.** The drain still needs that command, and the status does not list the standby. Ending the exclusion at `machine forget` was not attempted.

**Test.** `TestRefusalNamesAStandbyAtARetiredAddress`. The expected failure `drain_omits_standby_at_replaced_address` shows what remains.
