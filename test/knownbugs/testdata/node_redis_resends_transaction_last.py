"""After a handover or cutover, node-redis runs a transaction after the write that followed it.

Trigger: the leadership moves. The client sends a transaction and then a plain write without waiting in between.

Cause: both get MOVED. The rejection of a transaction passes through more promises, so it is resent last.

--control omits the handover.
"""

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client

PROGRAM = """
const { once } = require("node:events");
const { createCluster } = require("redis");
const rootNodes = [{ url: `redis://${process.argv[1]}` }];
createCluster({ rootNodes }).on("error", () => {}).connect().then(async (cluster) => {
  console.log(await cluster.exists("key"));
  await once(process.stdin, "data");
  await Promise.all([cluster.multi().set("key", "first").exec(), cluster.set("key", "second")]);
  console.log(await cluster.get("key"));
});
"""


def reproduce(cluster):
    cluster.start_cluster()
    client = start_client("node", "-e", PROGRAM, cluster.require_leader().address)
    require_setup(client.stdout.readline() == "0\n", "node-redis did not connect")
    if not IS_CONTROL:
        cluster.require_tool("shard", "transfer-leadership", 0)
    value = exchange_line(client)
    return [f"both writes succeeded, and the key has the {value} value"] if value != "second" else []


if __name__ == "__main__":
    run_reproduction(reproduce)
