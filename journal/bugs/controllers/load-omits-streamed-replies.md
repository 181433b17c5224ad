# A slot's load omitted every byte of a reply beyond 1 MiB

**Found by** an independent test as a user. A shard that sent 80 MB/s in replies of 16 MB had a load of 340 instead of 5,500, and a plan moved slots onto it.

**Cause.** The cost used the length of the buffered reply. The rest is streamed after the command has ended.

**Fix.** Each streamed part adds its bytes and elements to the slot's cost, on leaders and followers.

**Cost.** One atomic addition for each part of 128 KiB.

**Test.** `TestSlotCostIncludesStreamedReplies`.
