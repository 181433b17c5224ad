# A watch token issued during a handoff stayed valid

A routed `EXEC` committed although its watched key had changed on another shard, because the token was issued after the handoff had invalidated the slot's tokens.

A handoff waits for no running read. It aborts them, but `WATCH` got its token after its last check for an abort. If the slot later returned to the same leader term, the token
still matched. `IssueWatchToken` now checks for the abort after it has added the keys.

The simulation found it in one of 423 schedules of the profile "routed watch", with a pause of 834 ms at that point.
`TestWatchTokenThatIsIssuedAfterTheLossOfItsSlotStaysInvalid` fails without the fix.
