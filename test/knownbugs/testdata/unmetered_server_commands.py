"""Concurrent CLUSTER SLOT-STATS or COMMAND DOCS take a node to two or three times its --memory.

Trigger: 150 clients each send CLUSTER SLOT-STATS SLOTSRANGE 0 16383, whose reply has 1.5 MB. Then 30 clients each
send a COMMAND DOCS of 200 KB, whose reply has 31 MB. The role read-only may send both.

Cause: handleSlotStats (internal/server/slot_stats.go) builds its rows and a tree of values without a charge.
Commands of ScopeConnection run outside runOperation (findHandler in internal/server/command_table.go), so their
Meter is stopped and admits all.
"""

import concurrent.futures
import socket

from harness import IS_CONTROL, MIB, encode_command, run_reproduction

WORKLOADS = {
    "CLUSTER SLOT-STATS": (150, encode_command("CLUSTER", "SLOT-STATS", "SLOTSRANGE", 0, 16383)),
    "COMMAND DOCS": (30, encode_command("COMMAND", "DOCS", *["cluster"] * 15_000)),
}


def send_and_drain(port, request):
    try:
        with socket.create_connection(("127.0.0.1", port), 60) as connection:
            connection.sendall(request + encode_command("QUIT"))
            while connection.recv(MIB):
                pass
    except OSError:
        pass


def reproduce(cluster):
    violations = []
    for name, (client_count, request) in WORKLOADS.items():
        cluster.start_cluster()
        leader = cluster.require_leader()
        with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else client_count) as executor:
            list(executor.map(send_and_drain, [leader.port] * client_count, [request] * client_count))
        violations += [f"{name}: {violation}" for violation in leader.check_memory("VmHWM", 1.25)]
        leader.stop_process()  # The restart resets the peak.
    return violations


if __name__ == "__main__":
    run_reproduction(reproduce)
