"""FLUSHALL calls that arrive before the third report of a moved slot get OK, although the slot keeps its keys.

Trigger: two calls have received the report, and then several clients call at once.

Cause: the first of them counts as the third report and stores completeFlushAt. The others run after it and find no
lost slot since that time, so the check of their arrival in recordMissedSlots has no effect.

--control omits the two earlier calls.
"""

from clients_support import migrate_slots
from harness import IS_CONTROL, Connection, compute_slot, encode_command, require_setup, run_reproduction

KEY, CLIENT_COUNT = "b", 12


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 1)
    source, destination = cluster.require_leader(KEY), cluster.require_leader("a")
    require_setup(destination.run_command("FLUSHALL") == "OK", "the destination was not flushed")
    migrate_slots(cluster, compute_slot(KEY), 1)
    for _ in range(0 if IS_CONTROL else 2):
        require_setup("moved" in source.run_command("FLUSHALL"), "the source did not report the slot")
    connections = [Connection(source.port) for _ in range(CLIENT_COUNT)]
    for connection in connections:
        connection.run_command("PING")
    for connection in connections:
        connection.socket.sendall(encode_command("FLUSHALL"))
    success_count = sum(connection.read_reply() == "OK" for connection in connections)
    require_setup(destination.run_command("EXISTS", KEY) == 1, "the key was deleted")
    return [f"{success_count} of {CLIENT_COUNT} concurrent calls got OK, and the key remains"] if success_count else []


run_reproduction(reproduce, shard_count=2, controller_count=1)
