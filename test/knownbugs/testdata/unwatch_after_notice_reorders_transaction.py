"""Long after a failover, node-redis runs a transaction on a healthy shard after the write that followed it.

Trigger: the leader of another shard is killed and restarted. Within 30 s the client ends a watch with UNWATCH.
At any later time, it sends a transaction and then a plain write on that slot without waiting in between.

Cause: relocationGuard.unwatchedSlots has no timeout. The transaction gets MOVED to the same node and is resent last.

--control omits WATCH and UNWATCH.
"""

import time

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until

PROGRAM = """
const { once } = require("node:events");
const { createCluster } = require("redis");
const [port, isControl] = process.argv.slice(1);
const key = "{a}:weapon";
const rootNodes = [{ url: `redis://127.0.0.1:${port}` }];
createCluster({ rootNodes }).on("error", () => {}).connect().then(async (cluster) => {
  console.log(await cluster.exists(key));
  await once(process.stdin, "data");
  const client = await cluster.getNodeClientForKey(key);
  if (isControl === "False") await client.watch(key).then(() => client.unwatch());
  console.log("unwatched");
  await once(process.stdin, "data");
  await Promise.all([cluster.multi().set(key, "first").exec(), cluster.set(key, "second")]);
  console.log(await cluster.get(key));
});
"""


def reproduce(cluster):
    cluster.start_cluster()
    client = start_client("node", "-e", PROGRAM, cluster.require_leader("a").port, IS_CONTROL)
    require_setup(client.stdout.readline() == "0\n", "node-redis did not connect")
    other_leader = cluster.require_leader("b")
    other_leader.stop_process()
    time.sleep(5)
    other_leader.start_process()
    exchange_line(client)
    time.sleep(35)
    require_setup(wait_until(cluster.is_healthy, 60), "the former leader did not rejoin")
    value = exchange_line(client)
    return [f"both writes succeeded, and the key has the {value} value"] if value != "second" else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
