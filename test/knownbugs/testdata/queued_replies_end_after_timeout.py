"""Without any fault, the reply to a write ends over 2 s after its request, although its own transfer needs 80 ms.

A client whose timeout covers the whole reply, like go-redis with a ReadTimeout of 2 s, then resends the write.
Trigger: many clients take a value at once, and tc limits the nodes' replies to the router to 200 Mbit/s.
Cause: a node refuses no request for its queue of unsent replies.

--control has the same link, and takes 3 values at a time.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import start_router
from harness import BASE_PORT, IS_CONTROL, ROUTER_PORT, Connection, require_setup, run_reproduction

VALUE_BYTES, CLIENT_COUNT, CLIENT_TIMEOUT_SECONDS = 2_000_000, 40, 2


def limit_link():
    for command in (
        "qdisc add dev lo root handle 1: htb default 1",
        "class add dev lo parent 1: classid 1:2 htb rate 200mbit quantum 60000",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {BASE_PORT} 0xfff8 flowid 1:2",
    ):
        subprocess.run(["tc", *command.split()], check=True)


def is_reply_late(key):
    client = Connection(ROUTER_PORT)
    start = time.monotonic()
    reply = client.run_command("GETDEL", key)
    return isinstance(reply, bytes) and time.monotonic() - start > CLIENT_TIMEOUT_SECONDS


def reproduce(cluster):
    cluster.start_cluster()
    router = start_router(cluster)
    keys = [f"{{{index}}}:state" for index in range(CLIENT_COUNT)]
    for key in keys:
        require_setup(router.run_command("SET", key, bytes(VALUE_BYTES)) == "OK", "SET failed")
    limit_link()
    with ThreadPoolExecutor(3 if IS_CONTROL else CLIENT_COUNT) as executor:
        late_count = sum(executor.map(is_reply_late, keys))
    return [f"{late_count} of {CLIENT_COUNT} replies ended after {CLIENT_TIMEOUT_SECONDS} s"] if late_count else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1GiB")
