# The recommended client timeouts lost the elements of blocking pops

**Found by** an independent test of the stock clients. With ioredis's `commandTimeout`, 6 of 10 elements were lost.

**Cause.** The client abandons the command after 1 s but leaves it on the server, which acts as Valkey does.

**Fix.** The manual prescribes a separate client without these timeouts for blocking commands. The reproduction had copied the old advice, so it was rerun with the new one.

**Test.** `TestRecommendedSettingsForBlockingCommandsLoseNoElement` in `test/clients`.
