"""GETDEL through a router deletes a value of 4 MB and gets UNKNOWNOUTCOME, if the leader dies during the reply.

Trigger: tc limits the leader's replies to 10 Mbit/s, and the leader gets SIGKILL once the value is deleted.
Cause: the shard stores no result above 1 MiB, so the fence finds only that the command has taken effect.

--control has a value of 1 MB.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import start_router
from harness import IS_CONTROL, ROUTER_PORT, Connection, require_setup, run_reproduction

VALUE_BYTES = 1_000_000 if IS_CONTROL else 4_000_000


def limit_link(port):
    for command in (
        "qdisc add dev lo root handle 1: htb default 1",
        "class add dev lo parent 1: classid 1:2 htb rate 10mbit quantum 60000",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:2",
    ):
        subprocess.run(["tc", *command.split()], check=True)


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster, "--request-timeout", "20s")
    client, leader = Connection(ROUTER_PORT), cluster.require_leader()
    require_setup(client.run_command("SET", "key", bytes(VALUE_BYTES)) == "OK", "SET failed")
    limit_link(leader.port)
    with ThreadPoolExecutor(1) as executor:
        pending = executor.submit(client.run_command, "GETDEL", "key")
        time.sleep(0.5)
        require_setup(not pending.done(), "the reply has ended before the kill")
        leader.send_signal(signal.SIGKILL)
        reply = pending.result()
    require_setup(client.run_command("EXISTS", "key") == 0, "GETDEL has not committed")
    return [] if reply == bytes(VALUE_BYTES) else [f"the value is deleted, and GETDEL got {reply!s:.200}"]


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1GiB")
