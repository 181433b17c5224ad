"""Connections that watch 12,000 keys and commit take a router beyond four times --client-memory.

The control sends the same keys in EXISTS.
"""

import threading
import time

from clients_support import start_router
from harness import IS_CONTROL, ROUTER_PORT, Connection, encode_command, run_reproduction
from limits_support import read_memory_mib

CONNECTION_COUNT, KEY_COUNT, DURATION_SECONDS, CLIENT_MEMORY_MIB = 200, 12_000, 15, 64
ATTEMPT_COUNT = 4


def send_transactions(request, end):
    while time.monotonic() < end:
        try:
            connection = Connection(ROUTER_PORT, 10)
            while time.monotonic() < end:
                connection.socket.sendall(request)
                for _ in range(4):
                    connection.read_reply()
        except OSError:
            continue


def measure_peak_mib(cluster):
    router = start_router(cluster, "--client-memory", f"{CLIENT_MEMORY_MIB}MiB")
    keys = [f"{{a}}{index}" for index in range(KEY_COUNT)]
    commands = [("EXISTS" if IS_CONTROL else "WATCH", *keys), ("MULTI",), ("INCR", "a"), ("EXEC",)]
    arguments = (b"".join(encode_command(*command) for command in commands), time.monotonic() + DURATION_SECONDS)
    threads = [threading.Thread(target=send_transactions, args=arguments) for _ in range(CONNECTION_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    peak_mib = read_memory_mib(router)
    router.stop_process()
    return peak_mib


def reproduce(cluster):
    cluster.start_cluster()
    for _ in range(ATTEMPT_COUNT):
        peak_mib = measure_peak_mib(cluster)
        print(summary := f"the router's peak is {peak_mib} MiB with --client-memory {CLIENT_MEMORY_MIB}MiB")
        if peak_mib > 4 * CLIENT_MEMORY_MIB:
            return [summary]
    return []


run_reproduction(reproduce, controller_count=1, memory="1GiB")
