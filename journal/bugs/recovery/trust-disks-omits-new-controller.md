# `trust-disks` omitted a controller that its seed had not heard of

**Found by** an independent test of the operator's tools. The seed was down during `controller replace`, and the power failed beside a dead controller. The command resumed one of two intact controllers, and `status` omitted the other.

**Cause.** The seed asked only the controllers of its stored list, which changes only with a leader.

**Fix.** Every member reports its group's addresses. The seed also asks those, and the direct status lists the newest membership. A seed of whose controllers none answers still finds no other.

**Cost.** `trust-disks` takes up to a second longer beside a dead controller.

**Test.** `TestSeedWithAnOutdatedListResumesTheNewController`. The expected failure `trust_disks_misses_controllers_of_outdated_seed` shows what remains.
