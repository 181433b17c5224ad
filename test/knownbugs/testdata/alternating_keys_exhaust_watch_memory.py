"""Workers whose BLPOP alternates 250 keys between two slots must not exhaust a node's memory for watches.

--control sorts the same keys by their hash tag.
"""

import re
import select

from clients_support import start_router
from harness import (
    IS_CONTROL,
    ROUTER_PORT,
    Cluster,
    Connection,
    Process,
    encode_command,
    require_setup,
    run_reproduction,
    wait_until,
)

WORKER_COUNT, QUEUE_COUNT = 60, 250


def count_blocked_clients(router: Process) -> int:
    return int(re.findall(rb"blocked_clients:(\d+)", router.run_command("INFO", "clients"))[0])


def has_reply(connection: Connection) -> bool:
    return bool(select.select([connection.socket], [], [], 0)[0])


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    router = start_router(cluster)
    queues = [f"{{game{index % 2}}}priority:{index // 2}" for index in range(QUEUE_COUNT)]
    workers: list[Connection] = []
    for _ in range(WORKER_COUNT):
        workers.append(Connection(ROUTER_PORT))
        workers[-1].socket.sendall(encode_command("BLPOP", *(sorted(queues) if IS_CONTROL else queues), 0))
        is_handled = wait_until(
            lambda: has_reply(workers[-1]) or count_blocked_clients(router) == len(workers), 20, 0.01
        )
        require_setup(is_handled, f"worker {len(workers)} has neither blocked nor got a reply")
        if has_reply(workers[-1]):
            reply = workers[-1].read_reply()
            if "OOM" in reply:
                return [f"worker {len(workers)} got {reply!r}"]
            print(f"worker {len(workers)} got {reply!r}")
            workers.pop().close()
    require_setup(len(workers) > WORKER_COUNT // 2, f"only {len(workers)} workers have blocked")
    print(f"{len(workers)} workers are blocked")
    return []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
