# Slow subscribers of shared channels took a router to 11 times its client memory

**Found by** a review of the fix of `queued-message-retains-poll-reply`, and then shown on real processes.

**Cause.** Each of a channel's subscribers was charged an equal part of a message. The slowest one retained the whole message after the others had returned their parts.
A large message also lost its charge before it was sent.

**Fix.** A message has one charge, which the last of its receivers releases. Pushed subscriptions, which began before cluster version 6, keep their equal parts.

**Cost.** One allocation for each message. Slow subscribers reach `--client-memory`, and are disconnected, earlier.

**Test.** `TestSharedMessageIsChargedUntilItsSlowestSubscriberHasLeft` in `internal/router`.
