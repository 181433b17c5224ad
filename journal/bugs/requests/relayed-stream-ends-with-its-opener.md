# The removal of a user closed a relayed stream that other users shared

**Found by** a reading of the fix for direct streams. A test then showed it.

**Cause.** The follower sees no logins, so it closed the connection with the session of its opener.

**Fix.** The follower passes the opener's credentials to the leader, which applies the rule of direct streams.

**Cost.** It needs cluster version 6. The opener must be valid on both nodes.

**Test.** `TestStreamStaysOpenWhileAnyOfItsLoginsIsValid`.
