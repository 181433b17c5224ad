"""The first ordered read of a large, recently written hash blocks its hash tag if a script runs it.

Trigger: one page of HSCAN inside EVAL, after up to 1,500,000 fields were written.

Cause: scriptHost replaces Txn.Scheduler and has no DeferSort, so the unflushed records are sorted under the tag's lock.

With --control the script reads one field with HGET.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Connection, run_reproduction

FIELD_COUNT, BATCH_LENGTH, LOAD_SECONDS, MAX_WRITE_SECONDS = 1_500_000, 20_000, 60, 0.25


def reproduce(cluster):
    cluster.start_cluster()
    leader, deadline = cluster.require_leader(), time.monotonic() + LOAD_SECONDS
    connection = Connection(leader.port)
    for start in range(0, FIELD_COUNT, BATCH_LENGTH):
        if time.monotonic() > deadline:
            break
        fields = [argument for index in range(start, start + BATCH_LENGTH) for argument in (index, 1)]
        connection.run_command("HSET", "{player}:hash", *fields)
    print("fields:", connection.run_command("HLEN", "{player}:hash"))
    source, command_name = "return redis.call(ARGV[1], KEYS[1], 0)", "HGET" if IS_CONTROL else "HSCAN"
    longest_seconds = 0
    with ThreadPoolExecutor() as executor:
        read = executor.submit(leader.run_command, "EVAL", source, 1, "{player}:hash", command_name)
        while not read.done():
            started_at = time.monotonic()
            connection.run_command("INCR", "{player}:wallet")
            longest_seconds = max(longest_seconds, time.monotonic() - started_at)
    print(summary := f"an INCR of another key took {longest_seconds:.1f} s")
    return [summary] if longest_seconds > MAX_WRITE_SECONDS else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="4096MiB")
