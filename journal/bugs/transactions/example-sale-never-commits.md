# The example's sale never committed under the manual's required watches

**Found by** an independent test that followed the manual.

**Cause.** It wrote the wallet, and watched only the inventory. Its own test required only that watch.

**Fix.** It watches both keys.

**Test.** `TestConcurrentSalesSellOneItemOnce`, with the manual's patterns.
