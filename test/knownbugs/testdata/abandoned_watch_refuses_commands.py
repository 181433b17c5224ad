"""After unwatch() and a cutover, ioredis gets UNAVAILABLE for a read whose reply is too large to be forwarded.

Cause: ioredis sends UNWATCH to a random node, so the former owner still protects the watch, and sends no MOVED.

--control ends the watch with EXEC, as docs/clients.md recommends.
"""

from harness import IS_CONTROL, compute_slot, exchange_line, require_setup, run_reproduction, start_client, wait_until

KEY, CLIENT_COUNT = "{player}:prices", 20
PROGRAM = """
const [, port, key, clientCount, endCommand] = process.argv;
Promise.all(Array.from({ length: Number(clientCount) }, async () => {
  const client = new (require("ioredis").Cluster)([{ host: "127.0.0.1", port: Number(port) }]);
  await client.watch(key);
  await (endCommand === "EXEC" ? client.multi().exists(key).exec() : client.unwatch());
  return client;
})).then((clients) => require("node:readline").createInterface({ input: process.stdin }).on("line", async () => {
  const results = await Promise.allSettled(clients.map((client) => client.get(key)));
  console.log(String(results.filter(({ reason }) => String(reason).includes("UNAVAILABLE")).length));
}));
"""


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, "x" * 300_000)
    end_command = "EXEC" if IS_CONTROL else "UNWATCH"
    client = start_client("node", "-e", PROGRAM, cluster.nodes[0].port, KEY, CLIENT_COUNT, end_command)
    require_setup(wait_until(lambda: exchange_line(client) == "0", 60), "reads fail before the cutover")
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    if wait_until(lambda: exchange_line(client) == "0", 20, interval_seconds=1):
        return []
    return [f"{exchange_line(client)} of {CLIENT_COUNT} clients get UNAVAILABLE 20 s after the cutover"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
