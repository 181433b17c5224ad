# A salvage could take a key range from an unverified store although a verified one had it

**Found by** a review of the comparison of stores.

**Cause.** It asked the peers in the order of the membership. An unverified store may hold overwritten values.

**Fix.** It first asks for a verified store. If none has the range, the unverified copy is the only one, as [the only running store](unverified-leader-serves-beside-other-stores.md) is.

**Cost.** One more call for such a range. A peer of 0.5.0 ignores the request for a verified store.

**Test.** `TestUnverifiedPeerGivesOnlyARangeThatNoVerifiedOneHas`.
