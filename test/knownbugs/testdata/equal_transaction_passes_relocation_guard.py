"""node-redis commits without its WATCH after the announcer has redirected an unwatched, equal transaction.

Trigger: the watched slot moves, its former leader pauses, and the application sends the same commands on the node
client of the new owner, which answers MOVED.

Cause: takeGuardedSlot in internal/server/leader_notices.go takes the relocated transaction for the resent one.

--control sends only the watched transaction.
"""

from harness import IS_CONTROL, run_reproduction
from leader_notice import KEY, run_after_notice


def reproduce(cluster):
    result = run_after_notice(cluster, "watchedTransaction" if IS_CONTROL else "equalTransactions")
    if result == "OK" and cluster.require_leader(KEY).run_command("GET", KEY) == b"70":
        return ["the watched transaction committed, and the wallet has 70 after a deposit of 1000"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
