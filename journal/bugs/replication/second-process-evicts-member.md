# A second process with a member's address kept evicting that member

**Found by** an independent test of operators' mistakes on real processes.

**Symptom.** A dead controller was replaced under its address, and its machine returned. The replacement had to rejoin 17 times in 10 s, and
one more failure stopped the controllers.

**Cause.** The leader accepted a join request for an address without checking that its sender is the process at that address.

**Fix.** A join request carries the sender's incarnation, and the leader probes the address and compares it. Requests of earlier releases
have none and are not checked.

**Test.** `TestSecondProcessWithTheAddressOfAMemberDoesNotEvictIt` failed before.
