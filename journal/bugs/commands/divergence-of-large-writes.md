# A migration looped if each write took the destination over a second

**Found** by an independent test of migrations. Three hashes of 60,000 fields a second, against 50,000 keys/s, left a lag of 554 MB after 90 s under `refuse`.

**Cause.** Each late acknowledgement reset the connection and the measurement, and only a throttled migration had to reduce its lag.

**Fix.** The timeout of an acknowledgement includes the time that the import limit needs for its batch. A lagging stream that cannot be measured uses the prediction from the limit.
A lag that has not shrunk for 30 s counts as divergence, also across reconnections.

**Test.** `TestDivergenceOfLargeWritesIsDetected`, `TestThrottleOfLargeWritesConverges`.
