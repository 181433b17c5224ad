# A repair stayed with a spare whose disk filled during the copy

**Found by** a developer, by reading the code.

**How it showed.** Another program filled the disk of the chosen spare. After 60 s the shard still had two running voters, beside a usable spare.

**Cause.** A repair replaced only nodes that were down.

**Fix.** From cluster version 4 on, it also replaces a new replica that has no vote and reports a full disk, if the replica to be replaced is down and another spare is usable.
Cost: the copy starts again even if the disk was full only briefly.

**Test.** `TestRepairLeavesASpareWhoseDiskIsFull`.

Two spares that are both too small do not alternate: a replaced one stays in the shard as retiring until the replacement ends. In a run of 60 s, each was chosen once.
