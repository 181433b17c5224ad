"""A router answers SUBSCRIBE, SCRIPT and AUTH after 1.8 s, whatever its --request-timeout.

Promise: `slotkv router --help`, --request-timeout: "time after which a request gets an error; keep it below the
clients' timeouts". docs/router.md excepts only "a running command or a queue of large values".
Trigger: --request-timeout 500ms while all nodes are paused. The control sends GET and SET instead, which keep the
timeout.
Cause: submitSubscription (internal/router/subscriptions.go), Client.RefreshMap as broadcastCommand calls it
(internal/router/script_commands.go) and the check of credentials (internal/shardclient/principals.go) set no Deadline,
so Client.Submit uses the constant shardclient.DefaultTimeout.
"""

import signal
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    ROUTER_PORT,
    Connection,
    Process,
    require_setup,
    run_reproduction,
    wait_until,
)

TOLERATED_SECONDS = 1.4
COMMANDS = [
    ("SUBSCRIBE", "channel"),
    ("SSUBSCRIBE", "channel"),
    ("SCRIPT", "LOAD", "return 1"),
    ("AUTH", "user", "password"),
]
CONTROL_COMMANDS = [("GET", "key"), ("SET", "key", "value")]


def reproduce(cluster):
    cluster.start_cluster()
    router = Process(cluster, "router", [], ROUTER_PORT)
    seeds = ",".join(node.address for node in cluster.nodes)
    router.command = [
        BINARY_DIRECTORY / "slotkv",
        "router",
        "--seed",
        seeds,
        "--listen",
        router.address,
        "--request-timeout",
        "500ms",
    ]
    router.start_process()
    require_setup(wait_until(lambda: router.run_command("EXISTS", "key") == 0, 60), "the router does not serve")
    commands = CONTROL_COMMANDS if IS_CONTROL else COMMANDS
    connections = [Connection(ROUTER_PORT) for _ in commands]
    for connection in connections:
        connection.run_command("HELLO", 2)
    for node in cluster.nodes:
        node.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    violations = []
    for connection, command in zip(connections, commands, strict=False):
        start = time.monotonic()
        reply = connection.run_command(*command)
        elapsed_seconds = time.monotonic() - start
        print(f"{command[0]} took {elapsed_seconds:.2f} s: {reply}")
        if elapsed_seconds > TOLERATED_SECONDS:
            violations.append(f"{command[0]} took {elapsed_seconds:.1f} s with --request-timeout 500ms")
    return violations


run_reproduction(reproduce, controller_count=1)
