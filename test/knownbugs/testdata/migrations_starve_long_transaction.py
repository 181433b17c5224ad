"""A long transaction never commits while its slot moves back and forth.

Trigger: migrations of the slot follow each other faster than the transaction executes.

Cause: a cutover waits for no running transaction. It aborts it, and the client repeats it on the new owner.

--control moves another slot.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Connection, compute_slot, require_setup, run_reproduction

ATTEMPT_COUNT, MEMBER_COUNT, READ_COUNT = 10, 20_000, 100


def reproduce(cluster):
    cluster.start_cluster()
    # Shard 0 has the keys "b" and "c".
    require_setup(cluster.require_leader("b").run_command("SADD", "b", *range(MEMBER_COUNT)) == MEMBER_COUNT, "SADD")
    transaction = [["MULTI"], *[["SORT_RO", "b", "LIMIT", 0, 1]] * READ_COUNT, ["INCR", "{b}:count"], ["EXEC"]]
    is_stopped = threading.Event()

    def move_slot():
        destination, slot = 1, compute_slot("c" if IS_CONTROL else "b")
        while not is_stopped.is_set():
            cluster.run_tool("migrate", "--slots", slot, "--to", destination, "--observe", "0s")
            destination = 1 - destination

    def try_transaction():
        reply = Connection(cluster.require_leader("b").port).run_pipeline(transaction)[-1]
        print(str(reply)[:100])
        return isinstance(reply, list)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(move_slot)
        try:
            has_committed = any(try_transaction() for _ in range(ATTEMPT_COUNT))
        finally:
            is_stopped.set()
    return [] if has_committed else [f"none of {ATTEMPT_COUNT} attempts committed"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
