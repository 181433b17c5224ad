"""Large writes that exceed the link to their node share it equally, so nearly all miss their deadline."""

from harness import IS_CONTROL, run_reproduction
from large_transfer_support import check_goodput, count_successes, start_limited_cluster

VALUE_BYTES, START_INTERVAL_SECONDS = 500_000, 0.01
CLIENT_COUNT = 8 if IS_CONTROL else 150
MIN_GOODPUT_FRACTION = 0.25


def reproduce(cluster):
    start_limited_cluster(cluster, "dport")
    value = b"x" * VALUE_BYTES
    success_count = count_successes(CLIENT_COUNT, START_INTERVAL_SECONDS, lambda index: ["SET", f"save:{index}", value])
    return check_goodput(success_count, "writes", VALUE_BYTES, MIN_GOODPUT_FRACTION)


run_reproduction(reproduce, controller_count=1, memory="1024MiB")
