# Two nodes that had exchanged their client addresses could not start

**Found by** an independent test of the operator's tools.

**Cause.** A registration was refused while the record of another node had its client address, so neither could register first.

**Fix.** From cluster version 6 on, a known node takes the address from one that is marked down. That record gets the former address of the first, until its node registers.

**Cost.** After a crash, the node still exits until the other is marked down, which takes 6 s.

**Test.** `TestKnownNodesExchangeTheirClientAddresses`.
