# A committed transaction that is resent under a required watch gets null (open)

**Found by** a review of the documented limits. The client loses the reply to `EXEC`, and its library resends `MULTI` to `EXEC` on a new connection. Null makes a retry loop buy twice.

**Cause.** Three histories give the shard the same bytes on a new connection: the first attempt has committed; it was lost before the shard; or another client has committed an equal transaction.
The first needs the stored reply, and the other two need null. Only a token tells them apart, and `ONCE` is that token.

**Not built.** An error in place of null would be true in all three. But the same `EXEC` follows each `WATCH` that a library drops at a reconnect, which the manual's retry loops expect to be null.

**With a token,** null shows that no attempt has committed so far. An earlier one can still be in a paused router, and commit later. Null could only exclude that by revoking the token,
which the retry needs. A retry with the same token applies once in either order.

**Test.** `resent_watched_transaction_gets_null.py` in `test/knownbugs`.
