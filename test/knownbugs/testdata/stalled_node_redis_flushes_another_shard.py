"""node-redis runs the FLUSHALL of one shard on another if its event loop blocks for over 30 s after a leader notice.

Cause: it relocates the commands that it has queued for the paused leader to the announcer, which refuses them only
for relocationTimeout (internal/server/leader_notices.go).

--control does not block the event loop.
"""

from harness import IS_CONTROL, run_reproduction
from leader_notice import ANNOUNCER_KEY, run_after_notice


def reproduce(cluster):
    result = run_after_notice(cluster, "flush", 0 if IS_CONTROL else 31_000, is_slot_moved=False)
    if cluster.require_leader(ANNOUNCER_KEY).run_command("EXISTS", ANNOUNCER_KEY) == 0:
        return [f"flushAll() on the client of shard 0 returned {result}, and deleted the key of shard 1"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
