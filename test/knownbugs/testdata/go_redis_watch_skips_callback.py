"""With MaxRedirects: -1, go-redis's Watch returns nil without running its callback after a cutover.

Cause: ClusterClient.Watch overwrites the error of an attempt that got MOVED, and returns that nil after the last one.

--control uses the default of MaxRedirects.
"""

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    compute_slot,
    exchange_line,
    require_setup,
    run_reproduction,
    start_client,
    wait_until,
)

KEY = "{player}:wallet"


def reproduce(cluster):
    cluster.start_cluster()
    seed = cluster.require_leader(KEY).address
    client = start_client(BINARY_DIRECTORY / "watchcall", "-seed", seed, "-max-redirects", 0 if IS_CONTROL else -1)
    exchange_line(client)
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    outcomes = []

    def is_watch_successful():
        outcomes.append(exchange_line(client))
        return outcomes[-1].endswith("<nil>")

    require_setup(wait_until(is_watch_successful, 30), "Watch keeps failing")
    return ["Watch returned nil without running its callback"] if outcomes[-1] == "false <nil>" else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
