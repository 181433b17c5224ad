"""Link outages for the scripts in this directory."""

import subprocess
import time

RULES = """table inet outage {{
 chain input {{
  type filter hook input priority 0;
  tcp dport {{ {ports} }} drop
  tcp sport {{ {ports} }} drop
 }}
}}
"""


def drop_client_packets(nodes, duration_seconds):
    """Drops the packets of the client ports of nodes, which routers use. Their peer ports keep working."""
    rules = RULES.format(ports=", ".join(str(node.port) for node in nodes))
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(duration_seconds)
    subprocess.run(["nft", "delete", "table", "inet", "outage"], check=True)
