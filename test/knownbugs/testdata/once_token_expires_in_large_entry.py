"""A ONCE token expires while its log entry commits, so an immediate retry applies the command again.

Trigger: 16 clients each send ONCE with a TTL of 1 s in a MULTI with one HSET of 25 MB. The commit takes over 1 s.

Cause: the expiry is fixed at the end of the execution. Only a spilled commit extends it, and ShouldSpill is false if
one record has over half of the effects.

With --control the TTL is an hour.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Connection, run_reproduction

CLIENT_COUNT, VALUE_BYTES = 16, 25_000_000


def reproduce(cluster):
    cluster.start_cluster()
    leader, value = cluster.require_leader(), os.urandom(VALUE_BYTES)

    def is_applied_twice(tag):
        purchase = ["ONCE", f"{{{tag}}}:token", 3600 if IS_CONTROL else 1, "INCR", f"{{{tag}}}:count"]
        transaction = [["MULTI"], purchase, ["HSET", f"{{{tag}}}:hash", "field", value], ["EXEC"]]
        try:
            connection = Connection(leader.port)
            return connection.run_pipeline(transaction)[-1] == [1, 1] and connection.run_command(*purchase) == 2
        except OSError as error:
            print(f"client {tag}: {error}")
            return False

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        duplicate_count = sum(executor.map(is_applied_twice, range(CLIENT_COUNT)))
    return [f"{duplicate_count} of {CLIENT_COUNT} immediate retries applied again"] if duplicate_count else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="8192MiB")
