"""SIGUSR2 fails once if all users of a router without --user have just been revoked.

Cause: see journal/bugs/requests/revocation-fails-router-restart.md. --control revokes a user whom the router never saw.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, Process, require_setup, run_reproduction, wait_until
from limits_support import DEFAULT_ROLES, get_password, reload_users, start_router, start_secured_cluster

REVOKED_USER = "viewer" if IS_CONTROL else "game"


def is_revoked(node: Process) -> bool:
    return "WRONGPASS" in node.run_command("AUTH", REVOKED_USER, get_password(REVOKED_USER))


def restart_router(router: Process) -> str | None:
    """Returns the log line of the failure, or None once the old process has exited."""
    offset = len(router.read_log())

    def find_failure() -> str | None:
        return next((line for line in router.read_log()[offset:].splitlines() if "ERROR" in line), None)

    router.send_signal(signal.SIGUSR2)
    require_setup(wait_until(lambda: find_failure() or not router.is_running(), 60), "the restart did not end")
    return find_failure()


def reproduce(cluster: Cluster) -> list[str]:
    start_secured_cluster(cluster)
    router = start_router(cluster, user="game")
    time.sleep(3)  # A router that has no map yet does not compare clusters.
    reload_users(cluster, {user: role for user, role in DEFAULT_ROLES.items() if user != REVOKED_USER})
    require_setup(wait_until(lambda: all(map(is_revoked, cluster.nodes)), 60), "a node did not reload its users")
    failure = restart_router(router)
    require_setup(not failure or "WRONGPASS" in router.read_log(), f"the restart failed for another reason: {failure}")
    return [f"the restart failed: {failure}"] if failure else []


run_reproduction(reproduce, controller_count=1)
