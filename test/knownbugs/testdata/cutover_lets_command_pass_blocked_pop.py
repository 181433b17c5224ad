"""Through a router, a push during a cutover or a handover is not served to the clients that have long been blocked on
its key.

Promise: docs/design/shard-streams.md, "Blocked commands": a wait "runs before the pusher's next command. After a
cutover or failover, the waits regain the order in which their clients blocked." docs/router.md says that the router
hides cutovers, and allows another command to take the element first only for "a pop that blocks on several slots".
Trigger: `RPUSH key first second`, pipelined with `LPOP key`, arrives during one cutover (with --handover, one transfer
of leadership). Two clients have been blocked on the key for over 0.5 s. LPOP takes an element, or the client that has
blocked later gets the first one.
Cause: the router sends each wait again only when its own redirect arrives (shardClient.handleReply in
internal/shardclient/replies.go), and it does not keep later commands of the slot behind the waits that it has not
queued on the new leader yet.
"""

import sys
import threading
import time

from harness import (
    IS_CONTROL,
    ROUTER_PORT,
    Connection,
    compute_slot,
    encode_command,
    require_setup,
    run_reproduction,
    wait_until,
)

KEY_COUNT, ROUND_COUNT = 200, 12


def count_blocked_clients():
    connection = Connection(ROUTER_PORT)
    try:
        return int(connection.run_command("INFO", "clients").split(b"blocked_clients:")[1].split()[0])
    finally:
        connection.close()


def block_clients(connections, keys, expected_count):
    for connection, key in zip(connections, keys, strict=False):
        connection.socket.sendall(encode_command("BLPOP", key, 0))
    require_setup(wait_until(lambda: count_blocked_clients() == expected_count, 30, 0.05), "the clients did not block")


def move_slot(cluster, slot, round_index):
    if IS_CONTROL:
        return
    if "--handover" in sys.argv:
        cluster.require_tool("shard", "transfer-leadership", 0)
    else:
        cluster.require_tool("migrate", "--slots", slot, "--to", 1 - round_index % 2, "--observe", "0s")


def reproduce(cluster):
    cluster.start_cluster()
    cluster.start_router()
    tag = next(f"{{{index}}}" for index in range(100) if compute_slot(str(index)) < 8192)
    earlier_clients, later_clients = ([Connection(ROUTER_PORT) for _ in range(KEY_COUNT)] for _ in range(2))
    pusher = Connection(ROUTER_PORT)
    stolen_count = reordered_count = 0
    for round_index in range(ROUND_COUNT):
        keys = [f"{tag}queue:{round_index}:{index}" for index in range(KEY_COUNT)]
        block_clients(earlier_clients, keys, KEY_COUNT)
        block_clients(later_clients, keys, 2 * KEY_COUNT)
        time.sleep(0.5)
        mover = threading.Thread(target=move_slot, args=(cluster, compute_slot(tag), round_index))
        mover.start()
        popped = []
        for key in keys:
            replies = pusher.run_pipeline([("RPUSH", key, "first", "second"), ("LPOP", key)])
            require_setup(replies[0] == 2, f"RPUSH returned {replies[0]}")
            popped.append(replies[1])
        mover.join()
        for key, element, earlier_client, later_client in zip(
            keys, popped, earlier_clients, later_clients, strict=False
        ):
            if element is not None:
                stolen_count += 1
                pusher.run_command("RPUSH", key, "replacement")
            elements = [earlier_client.read_reply()[1], later_client.read_reply()[1]]
            reordered_count += elements[1] == b"first"
    print(f"{ROUND_COUNT} rounds of {KEY_COUNT} pushes: {stolen_count} stolen, {reordered_count} reordered")
    violations = []
    if stolen_count:
        violations.append(
            f"the pusher's LPOP took an element from blocked clients {stolen_count} times in {ROUND_COUNT} moves"
        )
    if reordered_count:
        violations.append(f"the client that had blocked later got the first element {reordered_count} times")
    return violations


run_reproduction(reproduce, shard_count=2, controller_count=1)
