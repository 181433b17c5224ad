"""A read-only user can make `status` list a router that does not exist, under that user's name.

Cause: a router has no identity besides its users. See journal/bugs/operation/false-routers-in-status.md.

--control sends the ping without a report.
"""

import json

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from limits_support import MODE_PING, ShardStream, encode_request, start_secured_cluster

REPORT = b"" if IS_CONTROL else json.dumps({"host": "absent", "address": "absent:6400", "version": "1"}).encode()


def reproduce(cluster: Cluster) -> list[str]:
    start_secured_cluster(cluster)

    def send_report() -> list[dict] | None:
        stream = ShardStream(cluster.nodes[0].port, "viewer")
        stream.send_frames(encode_request(call_id=1, mode=MODE_PING, principal=1, payload=REPORT))
        stream.read_reply()
        stream.close()
        return cluster.get_status().get("routers")

    routers = wait_until(send_report, 30, 1)
    return [f"status lists {routers[0]}"] if routers else []


run_reproduction(reproduce, controller_count=1)
