"""In a cluster without users, a router keeps every password of AUTH for good: 50,000 of 15 KB hold over 700 MiB.

Promise: docs/router.md, --client-memory: "Under a flood, the process takes up to four times that".
Trigger: one connection sends `AUTH default PASSWORD` with distinct passwords, which nodes without users accept. With
--control the password is always the same.
Cause: Client.AdoptPrincipal (internal/shardclient/principals.go) interns each accepted password, and only a denial
removes it.
"""

from harness import IS_CONTROL, Connection, run_reproduction
from limits_support import read_memory_mib, start_router

CLIENT_MEMORY_MIB = 64


def reproduce(cluster):
    cluster.start_cluster()
    router = start_router(cluster, "--client-memory", f"{CLIENT_MEMORY_MIB}MiB")
    connection = Connection(router.port)
    for first in range(0, 50_000, 50):
        passwords = (f"{0 if IS_CONTROL else index:015000}" for index in range(first, first + 50))
        connection.run_pipeline([("AUTH", "default", password) for password in passwords])
    connection.close()
    print(
        summary := f"the router holds {(used_mib := read_memory_mib(router, 'VmRSS'))} MiB with --client-memory 64MiB"
    )
    return [summary] if used_mib > 6 * CLIENT_MEMORY_MIB else []


run_reproduction(reproduce)
