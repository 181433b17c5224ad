# A script survived `SCRIPT FLUSH` in other routers

**Found by** a review of the documented limits.

**Cause.** A router turns `EVALSHA` into `EVAL` from its cache, and only the router of the flush cleared that.

**Fix.** Each shard stores the time of its last flush. A request lists the bodies that come from the cache, with the time since a client last sent each, and the shard treats an older one as the `EVALSHA` that it was. `SCRIPT EXISTS` and `SCRIPT SHOW` ask one shard in the same way. An age needs no clock of the router, and its error, the request's transit time, only keeps a script.

`SIGUSR2` at first restarted each age, and so revived a flushed script. The handover now carries the age, and repeats a script that a client has sent again meanwhile.
A copy still counts on a shard that was added after the flush, and after a handover from 0.5.0, which sends no age.

**Cost.** `SCRIPT FLUSH` takes one more commit, and `SCRIPT EXISTS` of a cached script one call.

**Test.** `TestScriptFlushCoversTheCacheOfAnotherRouter`, `TestHandoverRevivesNoFlushedScript` and `TestSuccessorKeepsTheLatestReceiptOfAScript`.
The expected failure of what remains is `flushed_script_runs_on_added_shard`.
