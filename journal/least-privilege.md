# Rules narrow a role, and are checked where a command runs

## Problem

In a studio's evaluation the chat service's user added coins to a wallet, the Prometheus user read an e-mail address, and a backup job could run `FLUSHALL`.
Roles were compared in four places, none of which saw a script's commands. A forwarded request had no user at all.

## Options

These were decided by counterexample, except for the cost.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where | At dispatch only: it misses scripts, and a follower would check before its read barrier, so with outdated rules. On the keys that a transaction touches: `GEOADD`, `SORT` and expiry touch other things than Valkey checks. | `Context.Run`, and the same function at dispatch for early refusals. A check costs 4.8 ns without rules, and 167 ns with three patterns, against about 50 µs for an operation. |
| Rules and roles | Rules instead of roles: the methods of `SLOTKV` have no Redis category, and files of 0.4.0 would need translating. | Both must allow a command. |
| A change | Closing the user's connections: clients would resend their writes in flight. | The shared session gets a new account. |
| Source of truth | The later of file and catalog: an edit by hand has no revision. Publishing each changed file automatically: a machine with an older copy would undo a revocation. | An explicit `users publish`, local users for recovery, and a warning for an ignored edit. |
| Spares | Leave them on their files: a removed operator could run any method through one. | The answer to a heartbeat carries a missing revision. |

## What failed

- `users publish` first returned when each shard had committed. A login through a router then failed, because any follower answers it, and that applies the entry later. The command now waits for every node that is up.
- The role `backup` could first start any job, also one that loads data.
- Of 178,000 verdicts of `ACL DRYRUN`, only those for `PFMERGE` with one key differed: Valkey 9.1 checks no key there. Its key specification of `HGETEX` needs no write access. slotkv is stricter in both.
