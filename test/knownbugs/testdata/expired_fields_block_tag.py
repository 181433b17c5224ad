"""The expiry of very many recently written fields of a hash blocks the ordered reads of its slot once.

Cause: the first ordered read of the hash sorts its unflushed records (updateOrder in
internal/storage/layer_order.go) under a mutex that all large values of the slot share.

With --control the fields expire an hour later.
"""

import concurrent.futures
import time

from harness import IS_CONTROL, require_setup, run_reproduction

FIELD_COUNT, BATCH_LENGTH, LOAD_SECONDS, MAX_WRITE_SECONDS = 1_000_000, 1000, 40, 0.25


def reproduce(cluster):
    cluster.start_cluster()
    leader, expiry_time = cluster.require_leader(), int(time.time()) + LOAD_SECONDS
    require_setup(leader.run_command("HSET", "{player}:hash", "permanent", 1) == 1, "HSET failed")
    require_setup(leader.run_command("HSET", "{player}:items", "large", "x" * 10_000) == 1, "HSET failed")
    for start in range(0, FIELD_COUNT, BATCH_LENGTH):
        if time.time() > expiry_time - 2:
            break
        fields = [argument for index in range(start, start + BATCH_LENGTH) for argument in (f"{index:07}", 1)]
        expires_at = expiry_time + (3600 if IS_CONTROL else 0)
        leader.run_command("HSETEX", "{player}:hash", "EXAT", expires_at, "FIELDS", BATCH_LENGTH, *fields)
    print("fields:", leader.run_command("HLEN", "{player}:hash"))
    time.sleep(max(0, expiry_time + 0.05 - time.time()))
    longest_seconds = 0
    with concurrent.futures.ThreadPoolExecutor() as executor:
        read = (
            executor.submit(time.sleep, 3)
            if IS_CONTROL
            else executor.submit(leader.run_command, "HGETALL", "{player}:hash")
        )
        while not read.done():
            started_at = time.monotonic()
            leader.run_command("HKEYS", "{player}:items")
            longest_seconds = max(longest_seconds, time.monotonic() - started_at)
    print(summary := f"an HKEYS of another key took {longest_seconds:.1f} s")
    return [summary] if longest_seconds > MAX_WRITE_SECONDS else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1024MiB")
