"""Concurrent large transfers on a limited link between a router and the nodes."""

import collections
import subprocess
import threading
import time
from collections.abc import Callable

from harness import ROUTER_PORT, Cluster, Connection, ErrorReply

LINK_BITS_PER_SECOND, DURATION_SECONDS = 100_000_000, 20


def start_limited_cluster(cluster: Cluster, port_field: str) -> None:
    """Limits the packets whose port_field, sport or dport, is a node's client port. Others bypass the class."""
    subprocess.run("ip link set lo mtu 9000".split(), check=True)
    cluster.start_cluster()
    rules = [
        "add table inet slow",
        "add chain inet slow output { type filter hook output priority 0; }",
        f"add rule inet slow output tcp {port_field} 21000-21002 meta priority set 1:10",
    ]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)
    subprocess.run("tc qdisc add dev lo root handle 1: htb".split(), check=True)
    add_class = f"tc class add dev lo parent 1: classid 1:10 htb rate {LINK_BITS_PER_SECOND} burst 200k quantum 70000"
    subprocess.run(add_class.split(), check=True)
    cluster.start_router()


def count_successes(client_count: int, start_interval_seconds: float, build_command: Callable[[int], list]) -> int:
    """Each client repeats build_command(client_index) for DURATION_SECONDS."""
    end, outcomes = time.monotonic() + DURATION_SECONDS, []

    def repeat_command(index: int) -> None:
        connection = Connection(ROUTER_PORT)
        connection.run_command("HELLO", 2)
        while time.monotonic() < end:
            reply = connection.run_command(*build_command(index))
            outcomes.append(reply[:40] if isinstance(reply, ErrorReply) else "OK")
            time.sleep(0.2)

    threads = [threading.Thread(target=repeat_command, args=(index,)) for index in range(client_count)]
    for thread in threads:
        thread.start()
        time.sleep(start_interval_seconds)
    for thread in threads:
        thread.join()
    print(collections.Counter(outcomes))
    return outcomes.count("OK")


def check_goodput(success_count: int, operation_name: str, value_bytes: int, min_fraction: float) -> list[str]:
    """Returns a violation if success_count is below min_fraction of the link's capacity."""
    capacity = LINK_BITS_PER_SECOND // 8 * DURATION_SECONDS // value_bytes
    print(summary := f"{success_count} {operation_name} have succeeded, and the link can carry {capacity}")
    return [summary] if success_count < min_fraction * capacity else []
