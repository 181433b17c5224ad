"""Without --reserve, `ok-to-stop` lets two callers stop two replicas of one shard.

--control passes --reserve.
"""

from harness import IS_CONTROL, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    options = ["--reserve", "5m"] if IS_CONTROL else []
    cluster.require_tool("ok-to-stop", cluster.nodes[0].address, "--timeout", "60s", *options)
    exit_code, _ = cluster.run_tool("ok-to-stop", cluster.nodes[1].address, "--timeout", "10s", *options)
    return ["ok-to-stop passed for two of three replicas"] if exit_code == 0 else []


if __name__ == "__main__":
    run_reproduction(reproduce)
