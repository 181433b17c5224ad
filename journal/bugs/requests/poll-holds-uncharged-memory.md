# A poll could hold memory that no budget counted

It existed only between two commits after 0.5.0. A waiting poll kept a frame of up to 1 MiB, and a payload of empty topics decoded to over 20 times its size. A read-only user could send any number of either.

**Found by** a reading of the new request modes against the table of limits.

**Cause.** A poll leaves the call budget when it waits, and only its encoded payload was charged.

**Fix.** A poll above 1 KiB is answered instead of waiting. The fields of a payload are counted and charged before it is decoded.

**Cost.** One more pass over the payload.

**Test.** `TestPollHoldsNoUnchargedMemory`.
