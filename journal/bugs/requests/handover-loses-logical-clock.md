# A handover lost the router's logical clock

**Found by** an independent test with clocks 4 s apart. A restore had a connection's credit without its earlier debit.

**Cause.** The successor's first writes carried no timestamp of the earlier replies.

**Fix.** Each handover message has the latest timestamp. A router of 0.5.0 sends none.

**Cost.** None.

**Test.** `TestHandoverKeepsTheLogicalClock`.
