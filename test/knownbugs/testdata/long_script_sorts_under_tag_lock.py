"""The first ordered read of a large, recently written hash blocks its hash tag if its script has run for 10 ms.

Trigger: a script computes for over 10 ms, and then reads one page of HSCAN from up to 1,500,000 new fields.

Cause: a request that has worked for 10 ms does not restart, so it sorts the unflushed records under the tag's lock.

With --control the script reads one field with HGET.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Connection, run_reproduction

FIELD_COUNT, BATCH_LENGTH, LOAD_SECONDS, MAX_WRITE_SECONDS = 1_500_000, 20_000, 40, 0.5
SOURCE = "for _ = 1, 20000 do redis.call('HLEN', KEYS[1]) end return redis.call(ARGV[1], KEYS[1], 0)"


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk("size=2g")
    cluster.start_cluster()
    leader, deadline = cluster.require_leader(), time.monotonic() + LOAD_SECONDS
    connection = Connection(leader.port)
    for start in range(0, FIELD_COUNT, BATCH_LENGTH):
        if time.monotonic() > deadline:
            break
        fields = [argument for index in range(start, start + BATCH_LENGTH) for argument in (index, 1)]
        connection.run_command("HSET", "{player}:hash", *fields)
    print("fields:", connection.run_command("HLEN", "{player}:hash"))
    command_name, longest_seconds = "HGET" if IS_CONTROL else "HSCAN", 0
    with ThreadPoolExecutor() as executor:
        read = executor.submit(leader.run_command, "EVAL", SOURCE, 1, "{player}:hash", command_name)
        while not read.done():
            started_at = time.monotonic()
            connection.run_command("INCR", "{player}:wallet")
            longest_seconds = max(longest_seconds, time.monotonic() - started_at)
    print(summary := f"an INCR of another key took {longest_seconds:.2f} s")
    return [summary] if longest_seconds > MAX_WRITE_SECONDS else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="4096MiB")
