"""With TLS, status never warns of an idle shard's link that passes only small packets.

Promise: docs/monitoring.md, a replica gets a warning if "its link to the leader passes only small packets".
Trigger: --tls-dir, which every cluster off loopback needs. The control has the same fault without TLS.
Cause: dropsLargePackets in internal/node/controllerclient/link_check.go needs an empty call to succeed after each large
one. The timeout of the large call closes the pooled connection, and the TLS handshake of the next has large packets.
"""

import subprocess
import time

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until
from limits_support import start_secured_cluster

OBSERVED_SECONDS, MAX_PACKET_BYTES = 45, 1400


def reproduce(cluster):
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    if IS_CONTROL:
        cluster.start_cluster()
    else:
        start_secured_cluster(cluster)
    time.sleep(12)  # Each follower has completed one check, and has a pooled connection.
    replicas = cluster.get_status()["shards"][0]["replicas"]
    port = next(replica for replica in replicas if replica["role"] == "leader")["peer_address"].split(":")[1]
    rules = f"""table inet mtu {{ chain input {{ type filter hook input priority 0;
        tcp dport {port} meta length > {MAX_PACKET_BYTES} counter drop
        tcp sport {port} meta length > {MAX_PACKET_BYTES} counter drop
    }}; }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    started_at = time.monotonic()
    warnings = wait_until(lambda: cluster.get_status()["warnings"], OBSERVED_SECONDS, 1)
    counters = subprocess.run("nft list ruleset".split(), capture_output=True, text=True).stdout
    print(counters, f"after {time.monotonic() - started_at:.0f} s: {warnings}")
    require_setup(counters.count("packets 0 ") < 2, "no packet was dropped")
    return [] if warnings else [f"no warning within {OBSERVED_SECONDS} s of the loss of all large packets"]


run_reproduction(reproduce, controller_count=1)
