"""During a rolling upgrade, a pipeline of ioredis with scaleReads takes the element of a blocked client.

Cause: an upgraded follower forwards the pipeline as one transaction, and a leader of 0.3.0 ignores the field that
asks it to check for blocked clients.

--control starts every node with the current binary.
"""

import time

from harness import IS_CONTROL, Connection, encode_command, require_setup, run_reproduction, start_client, wait_until

PROGRAM = """
const client = new (require("ioredis").Cluster)([`redis://${process.argv[1]}`], { scaleReads: "slave" });
client.pipeline().llen("key").rpush("key", "job").lpop("key").exec().then((results) => {
  console.log(String(results[2][1]));
  process.exit(0);
});
"""


def reproduce(cluster):
    for process in cluster.controllers + cluster.nodes:
        process.select_release(None if IS_CONTROL else "0.3.0")
    cluster.start_cluster()
    leader = cluster.require_leader()
    for node in cluster.nodes:
        if node is not leader:
            cluster.require_tool("ok-to-stop", node.address, "--reserve", 0)
            node.upgrade_process()
    cluster.require_tool("ok-to-stop", leader.address, "--reserve", 0)
    require_setup(
        wait_until(lambda: len(leader.run_command("CLUSTER", "SLOTS")[0][2:]) == 3, 60), "the slot map lacks a follower"
    )
    worker = Connection(cluster.require_leader().port)
    worker.socket.sendall(encode_command("BLPOP", "key", 0))
    time.sleep(2)
    client = start_client("node", "-e", PROGRAM, leader.address)
    element = require_setup(client.stdout.readline(), "ioredis printed no result").strip()
    return ["LPOP behind RPUSH returned the element although a client waited in BLPOP"] if element == "job" else []


if __name__ == "__main__":
    run_reproduction(reproduce)
