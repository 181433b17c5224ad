"""Large reads that exceed the link from their node are mostly refused after a part of their transfer."""

import collections
import subprocess
import threading
import time

from harness import IS_CONTROL, ROUTER_PORT, Connection, ErrorReply, require_setup, run_reproduction

LINK_BITS_PER_SECOND, VALUE_BYTES, DURATION_SECONDS = 100_000_000, 2_000_000, 20
CLIENT_COUNT = 4 if IS_CONTROL else 40
MIN_GOODPUT_FRACTION = 0.4
RULES = """table inet slow {
 chain output {
  type filter hook output priority 0;
  tcp sport 21000-21002 meta priority set 1:10
 }
}
"""


def limit_link():
    """Limits what the nodes send from their client ports. Other packets bypass the class."""
    subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
    subprocess.run("tc qdisc add dev lo root handle 1: htb".split(), check=True)
    add_class = f"tc class add dev lo parent 1: classid 1:10 htb rate {LINK_BITS_PER_SECOND} burst 200k quantum 70000"
    subprocess.run(add_class.split(), check=True)


def read_values(index, end, outcomes):
    connection = Connection(ROUTER_PORT)
    connection.run_command("HELLO", 2)
    while time.monotonic() < end:
        reply = connection.run_command("GET", f"save:{index}")
        outcomes.append(reply[:40] if isinstance(reply, ErrorReply) else "OK")
        time.sleep(0.2)


def reproduce(cluster):
    subprocess.run("ip link set lo mtu 9000".split(), check=True)
    cluster.start_cluster()
    limit_link()
    cluster.start_router()
    connection = Connection(ROUTER_PORT)
    for index in range(CLIENT_COUNT):
        require_setup(connection.run_command("SET", f"save:{index}", b"x" * VALUE_BYTES) == "OK", "SET failed")
    end, outcomes = time.monotonic() + DURATION_SECONDS, []
    threads = [threading.Thread(target=read_values, args=(index, end, outcomes)) for index in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
        time.sleep(0.04)
    for thread in threads:
        thread.join()
    capacity = LINK_BITS_PER_SECOND // 8 * DURATION_SECONDS // VALUE_BYTES
    print(collections.Counter(outcomes))
    print(summary := f"{outcomes.count('OK')} reads have succeeded, and the link can carry {capacity}")
    return [summary] if outcomes.count("OK") < MIN_GOODPUT_FRACTION * capacity else []


run_reproduction(reproduce, controller_count=1, memory="1024MiB")
