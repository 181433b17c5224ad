"""Removing users who once used a router makes it refuse the writes of a remaining user for seconds.

Promise: docs/security.md, "A reload closes only the connections whose user or password is gone"; docs/design/router.md,
"Revoked user, shared stream: ... others continue".
Trigger: a router without --user, as in docs/operations.md. 100 read-only users have each connected once and have
disconnected. They are removed, and all processes reload. With --control the router has --user.
Cause: a stream is opened as the user who authenticated last, and closes with that user. principalTable
(internal/shardclient/principals.go) keeps every password that was ever accepted, and selectDialPrincipal tries them one
dial at a time, each with a longer backoff, ahead of the valid credentials of the waiting call.
"""

import time

from harness import IS_CONTROL, run_reproduction
from limits_support import (
    DEFAULT_ROLES,
    SECRETS_DIRECTORY,
    connect_as,
    get_password,
    reload_users,
    start_router,
    start_secured_cluster,
)

REMOVED_USERS = [f"analyst-{index}" for index in range(100)]


def reproduce(cluster):
    worst_failures = []
    all_roles = DEFAULT_ROLES | dict.fromkeys(REMOVED_USERS, "read-only")
    start_secured_cluster(cluster, all_roles)
    password_path = SECRETS_DIRECTORY / "viewer.password"
    password_path.write_text(get_password("viewer"))
    password_path.chmod(0o600)
    flags = ("--user", "viewer", "--password-file", password_path) if IS_CONTROL else ()
    # The order in which the router tries the passwords is random.
    for _ in range(3):
        reload_users(cluster, all_roles)
        time.sleep(0.5)
        router = start_router(cluster, *flags, user=REMOVED_USERS[0])
        application = connect_as(router.port, "game")
        for user in REMOVED_USERS:
            connect_as(router.port, user).close()
        reload_users(cluster, DEFAULT_ROLES, [router])
        start, failures = time.monotonic(), []
        while time.monotonic() - start < 15:
            if (reply := application.run_command("INCR", "counter")) and not isinstance(reply, int):
                failures.append((round(time.monotonic() - start, 1), reply))
            time.sleep(0.05)
        print(len(failures), "failures", failures[-1:])
        worst_failures = max(worst_failures, failures, key=len)
        router.stop_process()
        if worst_failures:
            break
    if not worst_failures:
        return []
    return [
        f"the application's writes failed until {worst_failures[-1][0]} s after the reload: {worst_failures[-1][1]}"
    ]


run_reproduction(reproduce)
