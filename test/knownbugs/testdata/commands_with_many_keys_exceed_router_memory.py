"""A flood of EXISTS with 100,000 short keys takes a router with 8 processors beyond four times --client-memory.

Probable cause: the wait for a collection precedes only the reads of an incomplete command. The argument slices and
the encoded copy of a complete one are allocated without it.

--control sends as many bytes in 1,000 long keys.
"""

import contextlib
import os
import threading
import time

from clients_support import start_router
from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, encode_command, run_reproduction
from limits_support import read_memory_mib

CLIENT_MEMORY_MIB, CONNECTION_COUNT, DURATION_SECONDS = 64, 200, 25
LIMIT_MIB = 4 * CLIENT_MEMORY_MIB
KEY_COUNT, KEY_BYTES = (1000, 1400) if IS_CONTROL else (100_000, 0)


def send_requests(request: bytes, is_done: threading.Event) -> None:
    while not is_done.is_set():
        with contextlib.suppress(OSError), contextlib.closing(Connection(ROUTER_PORT, 3)) as connection:
            while not is_done.is_set():
                connection.socket.sendall(request)
                connection.read_reply()
        time.sleep(0.05)


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    os.environ["GOMAXPROCS"] = "8"
    router = start_router(cluster, "--client-memory", f"{CLIENT_MEMORY_MIB}MiB")
    request = encode_command("EXISTS", *(f"{{a}}{index}".ljust(KEY_BYTES, "x") for index in range(KEY_COUNT)))
    is_done = threading.Event()
    for _ in range(CONNECTION_COUNT):
        threading.Thread(target=send_requests, args=(request, is_done), daemon=True).start()
    time.sleep(DURATION_SECONDS)
    is_done.set()
    peak_mib = read_memory_mib(router)
    print(summary := f"the router's peak is {peak_mib} MiB with --client-memory {CLIENT_MEMORY_MIB}MiB")
    return [summary] if peak_mib > LIMIT_MIB else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1GiB", controller_count=1)
