# A script's message that slot 0 refused lost the later ones of its slot

**Found by** an independent test of the message log, on real processes.

**Cause.** The script's node accepted a message above the limit of slot 0's leader, which had less `--memory`. Each later forwarding started at that message and failed.

**Fix.** Slot 0 reports its limit. The router forwards a larger message without its payload, and that record disconnects the subscribers of its channel.

**Test.** `TestOversizedMessageOfAScriptDisconnectsOnlyItsSubscribers` in `internal/router`.
