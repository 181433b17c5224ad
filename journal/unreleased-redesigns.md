# The redesigns wait in commit 0e0d347c

Commit 0e0d347c, the tip of the branch `next`, has the first form of four redesigns: capacity and leader placement, one deadline and one admission rule, requests that run to completion,
and paced transfers. It is in the history of `main`, whose files it does not change. Its own `journal/` has the designs, the measurements and what failed.

It is not released for these reasons:

- The whole gate has not run on it, and only its request path has had an independent test.
- Cached direct loads are 8 to 28% slower than on 0.6.0, and the routed capacity of a shard is about 10% lower, in single runs.
- The uneven model still has thousands of bad operations beside two starved machines, and writes still wait over 500 ms during moves.

To continue from it, commit its tree on top of the merge that brought it in (`git read-tree --reset -u 0e0d347c`), and then merge `main`. A plain merge of `main` would discard its changes.
