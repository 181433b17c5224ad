"""A go-redis client with ReadOnly receives no message and no error from SSUBSCRIBE.

Cause: it subscribes on a follower. Only the leader serves SSUBSCRIBE (internal/server/pubsub.go), and go-redis
ignores that MOVED.

--control leaves out ReadOnly.
"""

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    exchange_line,
    require_setup,
    run_reproduction,
    start_client,
    wait_until,
)

CHANNEL = "{guild}:chat"


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader(CHANNEL)
    require_setup(
        wait_until(lambda: len(leader.run_command("CLUSTER", "SLOTS")[0][2:]) == 3, 60), "the slot map lacks a follower"
    )
    client = start_client(
        BINARY_DIRECTORY / "goredisclient",
        "-seed",
        leader.address,
        "-subscribe",
        CHANNEL,
        f"-read-only={not IS_CONTROL}",
    )
    exchange_line(client)

    def is_message_delivered():
        require_setup(isinstance(leader.run_command("SPUBLISH", CHANNEL, "text"), int), "SPUBLISH failed")
        return int(exchange_line(client)) > 0

    return [] if wait_until(is_message_delivered, 10) else ["go-redis has received no message for 10 s"]


if __name__ == "__main__":
    run_reproduction(reproduce)
