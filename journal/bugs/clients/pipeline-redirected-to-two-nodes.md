# The commands of one pipeline could be redirected to two nodes

**Found by** reading the code.

**Cause.** Each redirect read the map again. If the leader changed between two of them, a client that resends to several nodes at once could reorder one slot's commands.

**Fix.** All commands that had arrived for the slot get the address of the first redirect.

**Test.** `TestRedirectsOfAPipelineNameOneNodeAndExpire` (removed in 5e55091f) in `internal/server`.
