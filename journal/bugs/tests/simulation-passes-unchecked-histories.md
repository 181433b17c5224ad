# The simulation passed histories that it had not checked

**Found by** a review of the tests.

**How it showed.** Up to one schedule, and one more in 1,000, could exceed the 300,000 states of the search for a linearization and still pass. A history without any linearization is the likeliest to exhaust the search.

**Cause.** The schedule recorded `errSearchTooLarge` as an event instead of failing.

**Fix.** It fails the schedule, and does not count as a caught mutant. The limit is 3,000,000 states. With a limit of 10,000, one of 2,000 schedules reached it.

**Test.** `TestSimulation`; that schedule failed it under the lowered limit.
