"""Any user of the role `application` can overwrite the keys of any other.

Cause: a role has only classes of commands, and there is no ACL. See journal/security-defaults.md.

--control gives the second user the role `read-only`.
"""

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until
from limits_support import connect_as, find_leader_as, start_secured_cluster


def reproduce(cluster: Cluster) -> list[str]:
    roles = {"admin": "operator", "game": "application", "chat": "read-only" if IS_CONTROL else "application"}
    start_secured_cluster(cluster, roles)

    def run_as(user: str, *arguments: object) -> object:
        return connect_as(find_leader_as(cluster, user).port, user).run_command(*arguments)

    require_setup(wait_until(lambda: run_as("game", "SET", "game:wallet", 100) == "OK", 60), "SET failed")
    print(run_as("admin", "ACL", "SETUSER", "chat", "resetkeys", "~chat:*"))
    is_written = wait_until(lambda: run_as("chat", "SET", "game:wallet", 0) == "OK", 5)
    return ["the user chat has overwritten a key of the user game"] if is_written else []


run_reproduction(reproduce, controller_count=1)
