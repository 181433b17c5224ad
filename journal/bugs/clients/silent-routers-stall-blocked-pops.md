# Blocked pops behind a router returned null beside a filled list

Each waiter of a paused router kept its successors waiting for 50 ms, and a router that had lost its shard reported a timeout that no node had confirmed.

100 such waiters made `BLPOP` time out after 3 s, and the loss of a zone would have stalled a queue for a minute. Skipping the rest of a silent stream does not help when
hundreds of routers have one waiter each. Waking all successors at one timeout would multiply the load of a shard that is merely slow. So the number woken together
grows fourfold with each timeout, until the key is empty. A node also checks the key before it reports a timeout, and a router makes a last attempt if the node reports nothing.
