# A later command took the element of a blocked client after 225 ms

**Found by** an independent test with a client that was blocked in `BLPOP` and had 8 MB of unread messages.

**Cause.** The connection could not run its command while a write to its socket blocked, so other commands gave up waiting for it.

**Fix.** A blocked connection keeps what the socket does not accept, and leaves the write as soon as its keys change. A command whose first key has one of the waiter's hash tags
now waits without a limit. The 225 ms remain for the slot's other tags, because the waiter may be waiting for a lock.

**Test.** `TestBlockedClientWithUnreadMessagesIsNotOvertaken` and `TestStalledWaiterDelaysItsSlotOnlyOnce` in `internal/server`.
