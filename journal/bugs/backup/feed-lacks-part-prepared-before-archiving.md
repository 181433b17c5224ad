# The feed lacked the part of a trade that was prepared before `archive start`

**Found by** a review, and a test on real processes.

**How it showed.** The line of the trade had only the key of its decider slot.

**Cause.** A part stores its effects when it is prepared, and those had no events.

**Fix.** The commit of such a part writes the event `change` for each of its keys.

**Test.** `TestPartThatWasPreparedBeforeArchivingHasEvents` in `internal/redis/command`.
