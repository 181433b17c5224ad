"""FLUSHALL and SCRIPT FLUSH through a router leave no operator event, so nothing records who has deleted all keys.

Promise: docs/design/control-plane.md, "Events and logs": each request that can change the cluster is an event, with its
user and address. docs/operations.md: `slotkv events` lists the operator actions.
Trigger: an operator sends the commands to a router. With --control they go to the leader.
Cause: only addActionRecording (internal/server/admin_commands.go) records them, and it wraps the handlers of direct
connections. execution.runShardCommand (internal/server/shardservice/modes.go) does not.
"""

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until
from limits_support import connect_as, find_leader_as, start_router, start_secured_cluster


def reproduce(cluster):
    start_secured_cluster(cluster)
    router = start_router(cluster, user="game")
    connection = connect_as(find_leader_as(cluster, "game").port if IS_CONTROL else router.port, "admin")
    for command in (("SET", "key", "value"), ("FLUSHALL",), ("SCRIPT", "FLUSH")):
        require_setup(connection.run_command(*command) == "OK", f"{command} failed")

    def list_missing_commands():
        events = cluster.require_tool("events", "--since", "10m").upper()
        return [name for name in ("FLUSHALL", "SCRIPT FLUSH") if name not in events]

    wait_until(lambda: not list_missing_commands(), 15, 1)
    logs = "".join(process.read_log() for process in [router, *cluster.nodes, *cluster.controllers])
    print("FLUSHALL is in a log:", "FLUSHALL" in logs.upper())
    return [f"no event names {name}" for name in list_missing_commands()]


run_reproduction(reproduce)
