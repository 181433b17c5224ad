# Any user could add anonymous routers to `status`, and keep real ones out of it

**Found by** a reading of the access rules of shard streams. A test then showed it.

**Cause.** A report consisted of its sender's own claims, and nodes and controllers kept the first 8,192.

**Fix.** The node adds the user and the address that it has verified, and `status` shows them. A full table evicts a report of the sender with the most.
A false report cannot be refused: a router has no identity besides its users, and a read-only user can run a real one that sends the same bytes.

**Cost.** One optional field. Its sender's false rates still count in the total.

**Test.** `TestReporterThatFillsTheRegistryHidesNoRouter`, `TestStatusListsTheRunningRouters`.
The expected failure of what remains is `read_only_user_adds_false_router`.
