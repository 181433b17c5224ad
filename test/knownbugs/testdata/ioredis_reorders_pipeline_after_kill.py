"""After a leader is killed, the writes of one ioredis pipeline to one key take effect out of order, without an error.

The controllers are paused, so other shards name the dead leader for longer than they hold a redirect.

--control stops the leader with SIGTERM, and pauses no controller.
"""

import signal
import time

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until

PROGRAM = """
const { Cluster } = require("ioredis");
const client = new Cluster([{ host: "127.0.0.1", port: Number(process.argv[1]) }]).on("error", () => {});
require("node:readline").createInterface({ input: process.stdin }).on("line", async () => {
  const key = `{player}:${Math.random()}`, pipeline = client.pipeline();
  for (let index = 0; index < 10; index++) pipeline.rpush(key, index);
  const hasFailed = (await pipeline.exec()).some(([error]) => error);
  console.log(hasFailed ? "failed" : (await client.lrange(key, 0, -1)).join(""));
});
"""
KILL_COUNT, EXPECTED = 5, "0123456789"


def reproduce(cluster):
    cluster.start_cluster()
    client = start_client("node", "-e", PROGRAM, cluster.nodes[0].port)
    orders = []
    for _ in range(KILL_COUNT):
        require_setup(exchange_line(client) == EXPECTED, "the pipeline failed without a fault")
        leader = cluster.require_leader("{player}")
        for controller in [] if IS_CONTROL else cluster.controllers:
            controller.send_signal(signal.SIGSTOP)
        leader.stop_process(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        orders.append(exchange_line(client))
        for controller in cluster.controllers:
            controller.send_signal(signal.SIGCONT)
        leader.start_process()
        require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not become healthy")
        time.sleep(1)
    print(orders)
    wrong = [order for order in orders if order not in (EXPECTED, "failed")]
    return [f"{len(wrong)} of {KILL_COUNT} pipelines were reordered, such as {wrong[0]}"] if wrong else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=3)
