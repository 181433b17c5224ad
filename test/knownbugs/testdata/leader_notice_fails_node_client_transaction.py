"""After another shard's leader has paused, a transaction on a node client of node-redis gets MOVED from the owner.

Trigger: the slot has moved to that owner in the last 10 minutes.

Cause: takeGuardedSlot in internal/server/leader_notices.go cannot distinguish it from a relocated transaction.

--control sends the transaction after relocationTimeout.
"""

from harness import IS_CONTROL, run_reproduction
from leader_notice import KEY, run_after_notice


def reproduce(cluster):
    result = run_after_notice(cluster, "transaction", 31_000 if IS_CONTROL else 0)
    return [f"the owner of {KEY} answered {result}"] if "MOVED" in result else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
