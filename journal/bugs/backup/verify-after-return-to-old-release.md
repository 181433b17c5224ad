# `verify` failed after a machine had returned to an earlier release

**Found by** an independent test of the operator's tools.

**How it showed.** The machine ran the new binary during a migration. Back on 0.2.0, its replicas differed "in their ownership records".

**Cause.** Two replicas of an earlier release were compared byte by byte.

**Fix.** Only their slot roles are compared, as beside a replica of 0.4.0.

**Test.** `TestOnlyNormalizedOwnershipRecordsAreCompared`.
