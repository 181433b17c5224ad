"""While a router is cut off from the shard of slot 0, the slots forward its connection's messages in another order.

See journal/bugs/requests/late-script-messages-lose-their-order.md.

--control stops two nodes of that shard for the same time, in place of the partition.
"""

import os
import signal
import subprocess
import time

from clients_support import Subscriber, start_router
from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, require_setup, run_reproduction, wait_until

MESSAGE_COUNT, FAULT_SECONDS, ROUTER_GROUP_ID = 6, 55, 1234
SCRIPT = "return redis.call('PUBLISH', 'channel', ARGV[1])"
RULES = f"""table inet partition {{
 chain output {{
  type filter hook output priority 0;
  meta skgid {ROUTER_GROUP_ID} tcp dport 21000-21002 drop
 }}
}}
"""


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    other_router, group_id = start_router(cluster, port=ROUTER_PORT - 1), os.getgid()
    os.setgid(ROUTER_GROUP_ID)
    start_router(cluster)
    os.setgid(group_id)
    subscriber, publisher = Subscriber(other_router.port, "SUBSCRIBE", "channel"), Connection(ROUTER_PORT)
    stopped_nodes = cluster.shards[0][:2] if IS_CONTROL else []
    for node in stopped_nodes:
        node.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
    end = time.monotonic() + FAULT_SECONDS
    for index in range(MESSAGE_COUNT):
        # The keys a and d are on two slots of shard 1.
        require_setup(publisher.run_command("EVAL", SCRIPT, 1, "ad"[index % 2], index) == 0, "the script failed")
    wait_until(lambda: len(subscriber.messages) >= MESSAGE_COUNT, end - time.monotonic())
    for node in stopped_nodes:
        node.send_signal(signal.SIGCONT)
    require_setup(wait_until(lambda: len(subscriber.messages) >= MESSAGE_COUNT, 30), "messages are missing")
    print(order := [int(payload) for _, payload in subscriber.messages])
    return [] if order == sorted(order) else [f"the messages of one connection arrived as {order}"]


run_reproduction(reproduce, controller_count=1, shard_count=2)
