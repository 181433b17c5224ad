"""After one burst, a migration's destination refuses writes to other slots that it could serve, if commit times vary.

Trigger: the followers' round trip varies between 20 and 120 ms. One burst raises the backlog to 4 MiB.

Cause: every commit above 125% of the moving average lowers the limit at once, and it grows back slowly.

--control leaves out the burst, and --no-migration the migration.
"""

import os
import random
import sys
import threading
import time

from delay_support import DelayedLink
from harness import IS_CONTROL, MIB, Cluster, Connection, compute_slot, encode_command, require_setup, run_reproduction
from stress_support import (
    collect_report,
    count_errors,
    find_tags,
    mount_memory_disk,
    print_report,
    start_load,
    start_routers,
)

MIN_DELAY_SECONDS, MAX_DELAY_SECONDS = 0.01, 0.06
VALUE_BYTES, WRITES_PER_SECOND = 20_000, 700


def vary_delay(link: DelayedLink) -> None:
    while True:
        link.delay_seconds = random.uniform(MIN_DELAY_SECONDS, MAX_DELAY_SECONDS)
        time.sleep(0.15)


def reproduce(cluster: Cluster) -> list[str]:
    mount_memory_disk("3g")
    link = DelayedLink()
    for node in cluster.shards[0]:
        node.command += ["--peer-advertise", link.start_proxy(node.port + 1000)]
    cluster.start_cluster()
    routers = start_routers(cluster, [[]])
    moving_tag, tags = find_tags(16000, 16010, 1)[0], find_tags(100, 8000, 300)
    for index in range(80):
        cluster.write_key(f"{{{moving_tag}}}{index}", os.urandom(MIB // 4))
    leader = cluster.require_leader(tags[0])
    threading.Thread(target=vary_delay, args=(link,), daemon=True).start()
    cluster.require_tool("import-limit", "--shard", 0, "--bytes-per-second", "200KB")
    if "--no-migration" not in sys.argv:
        cluster.require_tool("migrate", "--slots", compute_slot(moving_tag), "--to", 0, "--detach")
    options = {"connections": 600, "keys": 1, "read_share": 0, "tags": ",".join(tags), "duration": "24s"}
    load = start_load(routers, rate=WRITES_PER_SECOND, value_bytes=VALUE_BYTES, **options)
    time.sleep(6)
    connections = {} if IS_CONTROL else {tag: Connection(leader.port) for tag in tags}
    for tag, connection in connections.items():
        connection.socket.sendall(encode_command("SET", tag, os.urandom(50_000)))
    report = collect_report(load)
    print_report("load", report)
    require_setup(not count_errors(report["seconds"][2:5]), "the load alone is refused")
    errors = count_errors(report["seconds"][14:])
    return [f"errors from 8 s after the burst on: {dict(errors)}"] if errors else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2, memory="1GiB")
