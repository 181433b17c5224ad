# The message of a script without keys arrived twice

**Found by** an independent test of the client libraries, after pauses of a leader.

**Cause.** Such a script stored no result and ignored fences, so its router ran it again and forwarded the message of the former leader too.

**Fix.** A script or transaction without keys that publishes runs again on the slot of its request, where it commits its result and message once.

**Cost.** It runs twice up to its first `PUBLISH`.

**Test.** The announcements of the simulation's profile "moving cluster channels".
