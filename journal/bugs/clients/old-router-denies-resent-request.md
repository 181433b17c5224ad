# A router of 0.6.0 denied a resent write, with an error that named no cause

**Found by** an independent test of the client packages. Each write got `unknown command 'REQUEST'`, which the application had never sent.

**Cause.** The packages took that reply as final. Behind a balancer with routers of both releases, it can answer the resend of a write that has been executed.
The ioredis package also took `EXECABORT` for final after a command of a resend was not queued.

**Fix.** These replies are refusals of one attempt, and the error names the release that the packages need.

**Test.** The fault `rejectRequest` of `TestClientPackages` in `test/clients`.
