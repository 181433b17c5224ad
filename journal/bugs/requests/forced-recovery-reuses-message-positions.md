# After a forced recovery, a connected subscriber missed later messages or got some twice

**Found by** an independent test of the fixes of messages, on real processes.

**Cause.** The survivor's log reuses the positions of the messages that it lacks. A poll noticed that only while its cursor was above the end of the log.

**Fix.** Each message stores the time of its append. A poll that opens a filter names the last end that its router has seen, with that time, and a mismatch disconnects the subscribers. A handover carries those ends. The shard's generation would not do, because the slot can move before the next poll.

**Cost.** 6 bytes for each stored message, 24 for each log, and three fields of version 6's wire format. Logs without the times still open. All subscribers of the slot on such a router are disconnected, whatever their channels.

**Test.** `TestSubscriberIsDisconnectedIfAForcedRecoveryReusesItsPositions`, `TestLogRecognizesItsMessagesThroughRotations`, `TestLogWithoutAppendTimesIsReadable`.
