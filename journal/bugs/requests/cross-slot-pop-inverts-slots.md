# A pop over several slots took a later key's element first

**Found by** an independent test of the router.

**Cause.** The router tried the slots in their order. If a client pushed to the first after its attempt, and then to the second, the pop took that element although the first key had one for as long.

**Fix.** The router checks the later slots from the last to the first, tries the first slot, and only then the earliest that had a key. So all earlier keys were empty while the popped key was filled.

If another consumer empties that key and it is filled again between the check and the pop, an earlier key can have been filled first. Closing that needs a lock across shards.

**Cost.** A pop whose first slot is empty makes a read for each other slot, and up to two more attempts. [The reads are now concurrent](cross-slot-pop-exceeds-deadline.md).

**Test.** `TestPopOverSeveralSlotsKeepsThePriorityOfItsSlots`.
The expected failure of what remains is `refilled_key_inverts_pop_on_several_slots`.
