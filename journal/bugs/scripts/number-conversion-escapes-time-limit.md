# One library call escaped a script's time limit

**Found by** an independent test of the fixes of script limits.

**How it showed.** `math.max(unpack(t))` over 3,000 references to a numeric string of 1 MiB ran for 18 s, blocked its hash tag, and succeeded.

**Cause.** The limit was checked only between instructions and in the libraries' own loops, not for the conversion of arguments.

**Fix.** Each conversion of a string argument to a number checks the limit.

**Test.** A case of `TestTimeLimitEndsEveryLoop`.
