# A drain asked for a standby that was running

**Found by** an independent test of the operator's tools, which reinstalled machines in turn under the same addresses.

**Cause.** No automatic choice took the address of a replaced controller, because that process may still run, and outdated configurations still name it.

**Fix.** A controller at such an address is a standby if it reports an empty log and has left the group. The replacement is then the same as with `controller replace --with`.
Only the replacement that follows edited configurations still omits every retired address. The refusal names a replaced controller that has kept its data.

**Test.** `TestReplacedControllerIsAStandbyOnlyWithAnEmptyDirectory` and `TestRefusalNamesAStandbyAtARetiredAddress`.
