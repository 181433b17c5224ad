"""One ZUNIONSTORE during a migration makes every write to all other moving slots fail for many seconds.

Trigger: two slots move to a destination that applies KEYS_PER_SECOND. One client runs one ZUNIONSTORE of
MEMBER_COUNT members. The only other load is a player on another slot, who sends an INCR every 150 ms.

Cause: the parts of the command count as a divergence, and start the throttle. A running command cannot be refused,
but each part is charged (shard/spilled_commit.go, execution.go), and the debt of protocol.WriteBudget has no bound.
One budget covers all slots of the migration, so Shard.IsThrottled refuses every write to any of them until the debt
is covered.

--control runs the ZUNIONSTORE before the migration.
"""

import time

from harness import IS_CONTROL, Connection, compute_slot, encode_command, run_reproduction

MEMBER_COUNT, KEYS_PER_SECOND, MAX_GAP_SECONDS = 1_000_000, 50_000, 4
SET_KEY, PLAYER_KEY = "b", "c"  # Both on shard 0.


def reproduce(cluster):
    cluster.start_cluster()
    connection = Connection(cluster.require_leader(SET_KEY).port, 120)
    for first in range(0, MEMBER_COUNT, 5000):
        connection.run_command(
            "ZADD", SET_KEY, *(part for index in range(first, first + 5000) for part in (index, f"p{index}"))
        )
    cluster.require_tool("import-limit", "--shard", 1, "--keys-per-second", KEYS_PER_SECOND)
    build_command = ("ZUNIONSTORE", f"{{{SET_KEY}}}copy", 1, SET_KEY)
    if IS_CONTROL:
        connection.run_command(*build_command)
    cluster.require_tool(
        "migrate", "--slots", f"{compute_slot(SET_KEY)},{compute_slot(PLAYER_KEY)}", "--to", 1, "--detach"
    )
    if not IS_CONTROL:
        connection.socket.sendall(encode_command(*build_command))
    player = Connection(cluster.require_leader(PLAYER_KEY).port)
    started_at = accepted_at = time.monotonic()
    while time.monotonic() - started_at < 60 and not str(reply := player.run_command("INCR", PLAYER_KEY)).startswith(
        "MOVED"
    ):
        if isinstance(reply, int):
            accepted_at = time.monotonic()
        elif time.monotonic() - accepted_at > MAX_GAP_SECONDS:
            return [f"the player's slot has accepted no write for {MAX_GAP_SECONDS} s: {reply}"]
        time.sleep(0.15)
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2, memory="1024MiB")
