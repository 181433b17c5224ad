"""With useReplicas, a command of node-redis stays pending forever if the client stalls for 4 s while its leader stops.

Cause: it waits for the replies of a former leader's connection, and ignores its end of file. A node waits only 2 s.

--control runs only the client with rejectInFlight, which docs/clients.md recommends.
"""

import signal

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until

# After the first input line, the event loop blocks when a slot map arrives. The second asks for the pending commands.
PROGRAM = """
const { setTimeout: sleep } = require("node:timers/promises");
const [address, mode] = process.argv.slice(1);
const commandOptions = mode === "reject" ? { rejectInFlight: true } : {};
const rootNodes = [{ url: `redis://${address}` }];
const client = require("redis").createCluster({ rootNodes, useReplicas: true, commandOptions });
const lines = require("node:readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
let pendingCount = 0, hasStalled = false;
function increment() {
  pendingCount++;
  client.incr("key").catch(() => {}).then(() => pendingCount--);
}
function stallAtSlotMap(data) {
  if (hasStalled || !data.includes(":16383")) return;
  hasStalled = true;
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 4000);
  increment();
}
client.on("error", () => {}).connect().then(async () => {
  await lines.next();
  require("node:diagnostics_channel").subscribe("net.client.socket", ({ socket }) => {
    socket.prependListener("data", stallAtSlotMap);
  });
  const timer = setInterval(increment, 50);
  console.log("ready");
  await lines.next();
  clearInterval(timer);
  for (let index = 0; index < 150 && pendingCount > 0; index++) await sleep(100);
  console.log(String(pendingCount));
});
"""


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    modes = ["reject"] if IS_CONTROL else ["reject", "default"]
    clients = [start_client("node", "-e", PROGRAM, leader.address, mode) for mode in modes]
    require_setup(all(exchange_line(client) == "ready" for client in clients), "node-redis did not connect")
    leader.stop_process(signal.SIGTERM)
    leader.start_process()
    require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not become healthy")
    counts = [int(exchange_line(client)) for client in clients]
    require_setup(counts[0] == 0, "commands are pending despite rejectInFlight")
    return [f"{counts[-1]} commands are pending 15 s after the restart"] if counts[-1] else []


if __name__ == "__main__":
    run_reproduction(reproduce)
