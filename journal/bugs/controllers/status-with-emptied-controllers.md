# `status` printed no report after the controllers had lost their directories

**Found by** an independent test of the operator's tools on real processes. It showed neither the shards nor the remedy.

**Cause.** The controllers refused the request because of its cluster ID, and a refusal skipped the direct status.

**Fix.** That refusal leads to the direct status, with a warning that names `slotkv recover-controllers`.

**Test.** `TestStatusWithoutControllersNamesAFullDiskAndTheRemedy`.
