# A script that raised the missing result of a yield crashed the node

**Found by** an independent test of the commands.

**Symptom.** A script of one line ended the leader, and its resend ended the next one. A missing result of `yield` was also true
in a condition, and `return coroutine.yield()` could not be resumed.

**Cause.** gopher-lua does not adjust the arguments of `resume` to the number of results that `yield` has, and leaves Go's nil in
registers. Formatting such an error dereferenced it outside every protected call.

**Fix.** `yield` records its result count, and `resume` pads or truncates its arguments. A coroutine that has tail-called `yield`
ends at its next `resume`. An error without a value is Lua's `nil`.

**Test.** `TestResumeAdjustsTheResultsOfYield`.
