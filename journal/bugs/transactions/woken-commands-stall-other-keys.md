# Woken blocking commands stalled the other keys of their hash tag

**Found by** an independent test of the wait for the memory lease, before its release.

**How it showed.** Eight clients in `BLMOVE` were woken for elements of 4 MB while scripts used client memory. An `INCR` of another key of the tag took 2 to 8 s; on 0.3.0, 0.2 s.

**Cause.** So that none overtakes a blocked client, every command of the tag waited for each woken one, and those waited for memory in turn.

**Fix.** A command whose only key the blocked command does not name waits for at most 225 ms. Scripts, transactions and commands with several keys still wait, because they may use its keys.

**Test.** `TestOnlyCommandsThatMayShareAKeyOutwaitAStalledWaiter`.
