"""After a shard has delivered 128 MiB to blocked pops, a failover or a router's restart fails the clients that are
blocked on other keys.

Promise: docs/router.md: the router "hides cutovers and failovers", and after SIGUSR2 a new process takes over each
connection "with its ... blocked command". Its limits allow UNKNOWNOUTCOME after a failover only for "a write's reply
above 1 MiB".
Trigger: 160 blocked workers each receive one element of 900 KB (the control uses 900 bytes). Afterwards the cluster is
idle, and the router gets SIGUSR2 (with --failover, the leader is killed). Clients that have waited on an empty list
since before get UNKNOWNOUTCOME. With --write the leader is paused instead, and a plain INCR through a second router,
which has been idle meanwhile, gets it too.
Cause: a wait's row is released only by the next row of its lane (Table.releaseOldRows in
internal/shard/deduplication/table.go), so results that were delivered long ago fill Limits.MaxBytes. Table.evictRouters
then raises the horizon above the SincePosition of every older wait, and Table.Fence answers ErrEvicted for waits that
never had a row.
"""

import os
import re
import signal
import sys
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    ROUTER_PORT,
    Connection,
    ErrorReply,
    Process,
    encode_command,
    require_setup,
    run_reproduction,
    wait_until,
)

IDLE_CLIENT_COUNT, WORKER_COUNT = 20, 160
ELEMENT_BYTES = 900 if IS_CONTROL else 900_000


def get_router_field(name):
    connection = Connection(ROUTER_PORT)
    try:
        return int(re.search(rf"\b{name}:(\d+)", connection.run_command("INFO").decode()).group(1))
    finally:
        connection.close()


def block_clients(key, count, expected_count):
    connections = [Connection(ROUTER_PORT) for _ in range(count)]
    for connection in connections:
        connection.run_command("HELLO", 2)
        connection.socket.sendall(encode_command("BLPOP", key, 0))
    require_setup(
        wait_until(lambda: get_router_field("blocked_clients") == expected_count, 30), "the clients did not block"
    )
    return connections


def connect_to_second_router(cluster):
    router = Process(cluster, "second-router", [], ROUTER_PORT - 1)
    seeds = ",".join(node.address for node in cluster.nodes)
    router.command = [BINARY_DIRECTORY / "slotkv", "router", "--seed", seeds, "--listen", router.address]
    router.start_process()
    require_setup(
        wait_until(lambda: router.run_command("SET", "counter", 0) == "OK", 60), "the second router does not serve"
    )
    connection = Connection(router.port)
    connection.run_command("HELLO", 2)
    return connection


def reproduce(cluster):
    cluster.start_cluster()
    cluster.start_router()
    writer = connect_to_second_router(cluster) if "--write" in sys.argv else None
    producer = Connection(ROUTER_PORT)
    producer.run_command("HELLO", 2)
    idle_clients = block_clients("rare-jobs", IDLE_CLIENT_COUNT, IDLE_CLIENT_COUNT)
    workers = block_clients("large-jobs", WORKER_COUNT, IDLE_CLIENT_COUNT + WORKER_COUNT)
    for _ in workers:
        require_setup(
            isinstance(producer.run_command("RPUSH", "large-jobs", os.urandom(ELEMENT_BYTES)), int), "RPUSH failed"
        )
    for worker in workers:
        require_setup(len(worker.read_reply()[1]) == ELEMENT_BYTES, "a worker got no element")
    time.sleep(2)
    if writer:
        cluster.require_leader().send_signal(signal.SIGSTOP)
        start = time.monotonic()
        reply = writer.run_command("INCR", "counter")
        return [] if reply == 1 else [f"INCR during one failover got after {time.monotonic() - start:.1f} s: {reply}"]
    if "--failover" in sys.argv:
        cluster.require_leader().stop_process()
        cluster.require_leader()
    else:
        former_id = get_router_field("process_id")
        os.kill(former_id, signal.SIGUSR2)
        require_setup(wait_until(lambda: get_router_field("process_id") != former_id, 30), "the router did not restart")
    time.sleep(3)
    require_setup(
        isinstance(producer.run_command("RPUSH", "rare-jobs", *range(IDLE_CLIENT_COUNT)), int), "RPUSH failed"
    )
    errors = [reply for client in idle_clients if isinstance(reply := client.read_reply(), ErrorReply)]
    return (
        [f"{len(errors)} of {IDLE_CLIENT_COUNT} clients that were blocked on an empty list got: {errors[0]}"]
        if errors
        else []
    )


run_reproduction(reproduce, memory="1GiB", controller_count=1)
