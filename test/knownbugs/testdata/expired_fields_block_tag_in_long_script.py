"""After a mass expiry of hash fields, HGETALL in a script that has worked for 10 ms blocks its hash tag.

Cause: the script releases the lock of the tag only by a restart, which would repeat that work.

--control omits the work.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Connection, require_setup, run_reproduction

HASH_KEY, COUNTER_KEY = "{player}:hash", "{player}:counter"
FIELD_COUNT, BATCH_FIELD_COUNT = 2_000_000, 10_000
LOAD_SECONDS, MAX_DELAY_SECONDS = 25, 0.5
ITERATION_COUNT = 2_000_000


def load_expiring_fields(connection, expiry_time):
    """On a slow machine, the batches after expiry_time are omitted."""
    for start in range(0, FIELD_COUNT, BATCH_FIELD_COUNT):
        if time.time() > expiry_time - 1:
            return
        pairs = [item for field in range(start, start + BATCH_FIELD_COUNT) for item in (field, 1)]
        reply = connection.run_command("HSETEX", HASH_KEY, "EXAT", expiry_time, "FIELDS", BATCH_FIELD_COUNT, *pairs)
        require_setup(isinstance(reply, int), f"HSETEX answered {reply}")


def read_hash(connection):
    script = "for _ = 1, tonumber(ARGV[1]) do end return redis.call('HGETALL', KEYS[1])"
    return connection.run_command("EVAL", script, 1, HASH_KEY, 0 if IS_CONTROL else ITERATION_COUNT)


def reproduce(cluster):
    cluster.start_cluster()
    port = cluster.require_leader(HASH_KEY).port
    reader, writer = Connection(port), Connection(port)
    require_setup(reader.run_command("HSET", HASH_KEY, "persistent", 1) == 1, "HSET failed")
    expiry_time = int(time.time()) + LOAD_SECONDS
    load_expiring_fields(reader, expiry_time)
    time.sleep(max(0, expiry_time + 0.05 - time.time()))
    longest_delay = 0
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(read_hash, reader)
        while not result.done():
            start_time = time.monotonic()
            writer.run_command("INCR", COUNTER_KEY)
            longest_delay = max(longest_delay, time.monotonic() - start_time)
    require_setup(result.result() == [b"persistent", b"1"], f"HGETALL answered {result.result()!s:.200}")
    print(summary := f"INCR of another key of the tag took {longest_delay:.2f} s")
    return [summary] if longest_delay > MAX_DELAY_SECONDS else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1GiB")
