"""Eight commands of 7 MB with a million arguments take a router with --client-memory 64MiB above 1 GiB.

Promise: docs/router.md, --client-memory: "Under a flood, the process takes up to four times that". docs/clients.md
allows 1,048,576 arguments.
Trigger: 8 connections each send one MGET with 1,000,000 keys of one byte. With --control the same bytes are 100 keys.
Cause: processInput (internal/router/input.go) parses before any check of memory, and charges only the input bytes. The
parser's slice, which grows by doubling, and the copies of FindSlot and cloneArguments need 24 bytes for each argument,
many times over.
"""

import threading

from harness import IS_CONTROL, Connection, encode_command, run_reproduction
from limits_support import read_memory_mib, start_router

CLIENT_MEMORY_MIB = 64


def reproduce(cluster):
    cluster.start_cluster()
    router = start_router(cluster, "--client-memory", f"{CLIENT_MEMORY_MIB}MiB")
    request = encode_command("MGET", *(["k" * 70_000] * 100 if IS_CONTROL else ["k"] * 1_000_000))

    def send_request():
        connection = Connection(router.port)
        try:
            connection.socket.sendall(request)
            print(connection.reader.readline()[:80])
        except OSError as error:
            print(error)

    threads = [threading.Thread(target=send_request) for _ in range(8)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    peak_mib = read_memory_mib(router)
    print(summary := f"the router's peak is {peak_mib} MiB with --client-memory {CLIENT_MEMORY_MIB}MiB")
    return [summary] if peak_mib > 6 * CLIENT_MEMORY_MIB else []


run_reproduction(reproduce)
