# The reservation of an interrupted restore stopped pruning for 48 h after its repetition

**Found by** a review of the restores.

**Cause.** Each attempt names its reservation by its own start, and deleted only that one.

**Fix.** The name also identifies the cluster, the selection and the time. A restore that succeeds deletes all reservations with that identity. A pruner of 0.5.0 ignores the added suffix.

**Cost.** One listing. A restore that is never repeated keeps its reservation for 48 h, because nothing shows that it has been given up.

**Test.** `TestRepeatedRestoreDeletesTheReservationOfAKilledOne` in `test/archive`.
