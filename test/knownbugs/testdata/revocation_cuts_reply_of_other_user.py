"""Removing one user closes the connection of another user in the middle of a large reply through a router.

Promise: docs/security.md, "A reload closes only the connections whose user or password is gone, or whose role has
changed". docs/clients.md: large replies "are streamed at the client's pace".
Trigger: a router without --user, as in docs/operations.md, whose first client was the user viewer. That user is removed
while the user game reads a list of 40 MB. With --control the router's first client is game.
Cause: a stream belongs to the user who opened it (selectDialPrincipal in internal/shardclient/principals.go), and
handleShardStream (internal/server/shard_streams.go) keeps that session, whose revocation calls Conn.Kill for the calls
of all users.
"""

import time

from harness import IS_CONTROL, encode_command, require_setup, run_reproduction
from limits_support import DEFAULT_ROLES, connect_as, reload_users, start_router, start_secured_cluster

ELEMENT_COUNT, ELEMENT_BYTES = 400, 100_000


def reproduce(cluster):
    start_secured_cluster(cluster)
    router = start_router(cluster, "--client-memory", "64MiB", user="game" if IS_CONTROL else "viewer")
    connection = connect_as(router.port, "game")
    for _ in range(ELEMENT_COUNT // 4):
        require_setup(
            isinstance(connection.run_command("RPUSH", "list", *["x" * ELEMENT_BYTES] * 4), int), "RPUSH failed"
        )
    connection.socket.sendall(encode_command("LRANGE", "list", 0, -1))
    require_setup(connection.reader.readline() == b"*%d\r\n" % ELEMENT_COUNT, "LRANGE failed")
    reload_users(cluster, {user: role for user, role in DEFAULT_ROLES.items() if user != "viewer"}, [router])
    for index in range(ELEMENT_COUNT):
        time.sleep(0.01)
        try:
            connection.read_reply()
        except OSError as error:
            return [f"the connection of the user game ended after {index} of {ELEMENT_COUNT} elements: {error}"]
    return []


run_reproduction(reproduce)
