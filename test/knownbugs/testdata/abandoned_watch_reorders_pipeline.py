"""With ioredis's scaleReads, the pipeline INCR, GET reads the old value after a cutover, beside an abandoned watch.

Trigger: an idle client keeps a WATCH of an unrelated slot, which has moved once.

Cause: a former follower forwards the resent GET instead of redirecting it, so it can overtake the resent INCR.

--control leaves out that WATCH.
"""

import time

from harness import IS_CONTROL, Connection, compute_slot, exchange_line, run_reproduction, start_client

KEY, WATCHED_KEY = "{player}:wallet", "{b}:wallet"
PROGRAM = """
const [, port, key] = process.argv;
const client = new (require("ioredis").Cluster)([{ host: "127.0.0.1", port: Number(port) }], { scaleReads: "slave" });
require("node:readline").createInterface({ input: process.stdin }).on("line", async () => {
  const results = await client.pipeline().incr(key).get(key).exec();
  console.log(results.map(([error, reply]) => (error ? "failed" : reply)).join(" "));
});
"""


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 0)
    watcher = Connection(cluster.require_leader(WATCHED_KEY).port)
    if not IS_CONTROL:
        watcher.run_pipeline([("CLIENT", "SETINFO", "LIB-NAME", "ioredis"), ("WATCH", WATCHED_KEY)])
    cluster.require_tool("migrate", "--slots", compute_slot(WATCHED_KEY), "--to", 1, "--observe", "0s")
    clients = [start_client("node", "-e", PROGRAM, cluster.nodes[0].port, KEY) for _ in range(10)]
    for client in clients:
        exchange_line(client)
    for count in range(1, 41):
        cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", count % 2, "--observe", "0s")
        time.sleep(0.3)
        for client in clients:
            written, read = exchange_line(client).split()
            if int(read) < int(written):
                return [f"INCR returned {written}, and the GET behind it {read}"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
