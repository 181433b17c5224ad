"""SIGTERM to a router gives a blocking command UNAVAILABLE instead of the null reply of a timeout.

Cause: the stop cancels the command's first attempt, and the router passes that refusal to the client.

--control stops the router only while all commands wait.
"""

import signal
import threading
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    ROUTER_PORT,
    Cluster,
    Connection,
    ErrorReply,
    Process,
    require_setup,
    run_reproduction,
    wait_until,
)

WORKER_COUNT = 32
STOP_COUNT = 10


def run_worker(connection: Connection, command: tuple[object, ...], errors: list[str]) -> None:
    try:
        while True:
            if isinstance(reply := connection.run_command(*command), ErrorReply):
                errors.append(f"{command[0]}: {reply}")
    except OSError:
        connection.close()


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    router = Process(cluster, "router", [], ROUTER_PORT)
    seeds = ",".join(node.address for node in cluster.nodes)
    router.command = [BINARY_DIRECTORY / "slotkv", "router", "--seed", seeds, "--listen", router.address]
    timeout_millis = 30_000 if IS_CONTROL else 10
    commands = [("BLPOP", "jobs", timeout_millis / 1000), ("XREAD", "BLOCK", timeout_millis, "STREAMS", "events", "$")]
    for stop_index in range(STOP_COUNT):
        router.start_process()
        require_setup(wait_until(lambda: router.run_command("SET", "key", 1) == "OK", 60), "the router does not serve")
        errors: list[str] = []
        workers = [
            threading.Thread(target=run_worker, args=(Connection(ROUTER_PORT), commands[index % 2], errors))
            for index in range(WORKER_COUNT)
        ]
        for worker in workers:
            worker.start()
        time.sleep(0.3)
        if IS_CONTROL:
            expected = f"blocked_clients:{WORKER_COUNT}".encode()
            require_setup(wait_until(lambda text=expected: text in router.run_command("INFO"), 20), "no worker blocks")
        router.stop_process(signal.SIGTERM)
        for worker in workers:
            worker.join()
        if cancelled := [error for error in errors if "cancelled" in error]:
            return [f"at stop {stop_index + 1}, {len(cancelled)} of {WORKER_COUNT} workers got errors: {cancelled[0]}"]
    return []


run_reproduction(reproduce, controller_count=1)
