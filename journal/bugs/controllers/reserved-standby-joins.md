# A standby joined the controllers while its stop was permitted

**Found by** an independent test of the operator's tools.

**Symptom.** Two permitted stops, with a drain in between, left one of three controllers.

**Cause.** `ok-to-stop` selected only members, and the choice of a standby read no reservation.

**Fix.** Standbys are selected, reserved and observed as members are, so their restart ends the reservation. The choice skips a reserved one, under the same mutex as that of spares.

**Cost.** A reservation of a machine waits until the leader is 1.5 s old, and has heard the standbys.

**Test.** `TestReservedStandbyReplacesNoControllerUntilItsRestart`.
