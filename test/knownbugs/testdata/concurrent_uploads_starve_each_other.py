"""Large writes that exceed the link to their node share it equally, so nearly all miss their deadline."""

import collections
import subprocess
import threading
import time

from harness import IS_CONTROL, ROUTER_PORT, Connection, ErrorReply, run_reproduction

LINK_BITS_PER_SECOND, VALUE_BYTES, DURATION_SECONDS = 100_000_000, 500_000, 20
CLIENT_COUNT = 8 if IS_CONTROL else 150
MIN_GOODPUT_FRACTION = 0.25
RULES = """table inet slow {
 chain output {
  type filter hook output priority 0;
  tcp dport 21000-21002 meta priority set 1:10
 }
}
"""


def limit_link():
    """Limits what the nodes receive on their client ports. Other packets bypass the class."""
    subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
    subprocess.run("tc qdisc add dev lo root handle 1: htb".split(), check=True)
    add_class = f"tc class add dev lo parent 1: classid 1:10 htb rate {LINK_BITS_PER_SECOND} burst 200k quantum 70000"
    subprocess.run(add_class.split(), check=True)


def write_values(index, end, outcomes):
    connection = Connection(ROUTER_PORT)
    connection.run_command("HELLO", 2)
    while time.monotonic() < end:
        reply = connection.run_command("SET", f"save:{index}", b"x" * VALUE_BYTES)
        outcomes.append(reply[:40] if isinstance(reply, ErrorReply) else reply)
        time.sleep(0.2)


def reproduce(cluster):
    subprocess.run("ip link set lo mtu 9000".split(), check=True)
    cluster.start_cluster()
    limit_link()
    cluster.start_router()
    end, outcomes = time.monotonic() + DURATION_SECONDS, []
    threads = [threading.Thread(target=write_values, args=(index, end, outcomes)) for index in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
        time.sleep(0.01)
    for thread in threads:
        thread.join()
    capacity = LINK_BITS_PER_SECOND // 8 * DURATION_SECONDS // VALUE_BYTES
    print(collections.Counter(outcomes))
    print(summary := f"{outcomes.count('OK')} writes have succeeded, and the link can carry {capacity}")
    return [summary] if outcomes.count("OK") < MIN_GOODPUT_FRACTION * capacity else []


run_reproduction(reproduce, controller_count=1, memory="1024MiB")
