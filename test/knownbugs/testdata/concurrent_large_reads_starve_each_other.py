"""Large reads that exceed the link from their node are mostly refused after a part of their transfer."""

from harness import IS_CONTROL, ROUTER_PORT, Connection, require_setup, run_reproduction
from large_transfer_support import check_goodput, count_successes, start_limited_cluster

VALUE_BYTES, START_INTERVAL_SECONDS = 2_000_000, 0.04
CLIENT_COUNT = 4 if IS_CONTROL else 40
MIN_GOODPUT_FRACTION = 0.4


def reproduce(cluster):
    start_limited_cluster(cluster, "sport")
    connection = Connection(ROUTER_PORT)
    for index in range(CLIENT_COUNT):
        require_setup(connection.run_command("SET", f"save:{index}", b"x" * VALUE_BYTES) == "OK", "SET failed")
    success_count = count_successes(CLIENT_COUNT, START_INTERVAL_SECONDS, lambda index: ["GET", f"save:{index}"])
    return check_goodput(success_count, "reads", VALUE_BYTES, MIN_GOODPUT_FRACTION)


run_reproduction(reproduce, controller_count=1, memory="1024MiB")
