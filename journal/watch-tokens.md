# Watch tokens

The leader remembers which keys are watched and unchanged, not which keys were written, so a write never causes a false conflict on another key.

## The problem

A router's client has no connection to the leader, so the leader cannot hold a registration for it or learn of its end. `WATCH` must return a token that `EXEC` carries,
and the leader's state must be bounded without any `UNWATCH`.

## Options

The false conflicts of the second and third rows are computed, for 6,250 writes a second of three keys each and a watch of 5 s: 94,000 written keys.

| Option | Memory | False conflicts | Cost for a write |
| --- | --- | --- | --- |
| A digest of the value | none | none, but it misses A, B, A | none |
| The last write's counter in an array indexed by the key's hash | 8 MB for a million entries | 9% | a CPU cache miss for each key |
| The same with seven fingerprints in a bucket | 4 MB | 0.01%, and 0.9% for a watch of 10 s | the same |
| **A cache of watched keys, from which a write removes its keys** | by use; at most 262,144 entries | none in a test of 8 s in which each of 12,500 operations a second watches a new key and never writes it | none in a slot without a watch; otherwise a mutex and two deletes from small maps |

A successful check-and-set removes its own entries, so only abandoned watches and keys that are only read fill the cache. It has two generations in each of 64 partitions.

An entry holds the counter at which it was added. Without that, another client's `WATCH` after the write would make the old token valid again.

## What identifies the leader term

The plan was the slot's epoch and the Raft term. A forced recovery can give two leaders one term, and two shards often have the same. So each leader term draws a random 64-bit ID.
A slot that leaves and returns within one term is invalidated like a flushed one.

`WATCH` waits for a quorum although it reads nothing. It may follow an uncommitted write, which is no conflict, and the next `GET` may go to a follower that must then have that write.
