"""A blocking pop that ioredis has abandoned at its commandTimeout still takes an element.

Cause: the client rejects the promise, but sends nothing and keeps the connection. The node sees a pop that still waits.

--control sets no commandTimeout.
"""

from pathlib import Path

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader("queue")
    client = start_client("node", Path(__file__).with_name("timed_pop.cjs"), leader.port, 0 if IS_CONTROL else 3000)
    require_setup(
        wait_until(lambda: b"blocked_clients:1" in leader.run_command("INFO", "clients"), 60), "BLPOP did not block"
    )
    require_setup(IS_CONTROL or wait_until(lambda: exchange_line(client) == "failed", 60), "BLPOP did not time out")
    require_setup(leader.run_command("RPUSH", "queue", "order") == 1, "RPUSH failed")
    if wait_until(lambda: leader.run_command("LLEN", "queue") == 0, 10) and exchange_line(client) == "failed":
        return ["the element is neither in the queue nor received"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
