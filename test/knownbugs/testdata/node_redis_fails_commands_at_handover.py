"""At a handover, node-redis fails the commands that it has sent to the former leader with "Disconnects client".

Cause: it destroys its connection to a node that has left its slot map, without waiting for the replies.

--control repeats each failed ONCE, which docs/clients.md recommends.
"""

import time

from harness import IS_CONTROL, IS_VALKEY, exchange_line, require_setup, run_reproduction, start_client

# Starts an INCR each millisecond, under ONCE if it is repeated. After the second input line, it prints the totals.
PROGRAM = """
const { setTimeout: sleep } = require("node:timers/promises");
const { createCluster, DisconnectsClientError } = require("redis");
const [address, mode] = process.argv.slice(1);
const client = createCluster({ rootNodes: [{ url: `redis://${address}` }] }).on("error", () => {});
const lines = require("node:readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const key = `{player}:${mode}`, requests = [];
let failedCount = 0, isRunning = true;
async function increment(token) {
  try {
    if (mode === "single") return await client.incr(key);
    await client.sendCommand(token, false, ["ONCE", token, "600", "INCR", key]);
  } catch (error) {
    if (mode === "repeat") return sleep(10).then(() => increment(token));
    if (error instanceof DisconnectsClientError) failedCount++;
  }
}
client.connect().then(async () => {
  await lines.next();
  console.log("ready");
  lines.next().then(() => (isRunning = false));
  for (; isRunning; await sleep(1)) requests.push(increment(`${key}:${requests.length}`));
  await Promise.all(requests);
  console.log(`${failedCount} ${requests.length} ${await client.get(key)}`);
});
"""
HANDOVER_COUNT = 10


def reproduce(cluster):
    cluster.start_cluster()
    modes = ["repeat"] if IS_CONTROL else ["single"] if IS_VALKEY else ["repeat", "single"]
    clients = [start_client("node", "-e", PROGRAM, cluster.nodes[0].address, mode) for mode in modes]
    require_setup(all(exchange_line(client) == "ready" for client in clients), "node-redis did not connect")
    for _ in range(HANDOVER_COUNT):
        time.sleep(0.3)
        cluster.require_tool("shard", "transfer-leadership", 0)
    totals = [list(map(int, exchange_line(client).split())) for client in clients]
    if "repeat" in modes:
        require_setup(totals[0][1] == totals[0][2], f"the repeated requests did not apply once each: {totals[0]}")
    failed_count, request_count, _ = totals[-1]
    return [f"{failed_count} of {request_count} commands failed with Disconnects client"] if failed_count else []


if __name__ == "__main__":
    run_reproduction(reproduce)
