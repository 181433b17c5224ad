# A flood of commands with many keys exceeds a router's stated memory (open)

**Found by** an independent test of the router's fixes. 200 connections sent `EXISTS` with 100,000 short keys to a router with `--client-memory 64MiB` and 8 processors. It peaked at 274 to 319 MiB, against a bound of 256.
The default budget held with 2 processors, at 1,313 of 2,048 MiB.

**Probable cause.** A large command waits for a garbage collection only while it is incomplete. Parsing and encoding a complete one allocates about 4 MB, and more in regrown slices. Nobody has profiled it.

**Not attempted,** for lack of time.

**Test.** The expected failure is `commands_with_many_keys_exceed_router_memory`.
