"""With ioredis's scaleReads, a pipeline that meets the handover of a stopping leader runs out of order.

Cause: ioredis resends each redirected command on its own: a write to the new leader, and a read to a follower.

--control sends transactions instead, which docs/clients.md recommends.
"""

import signal

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until

# Answers each input line with the last replies that were out of order, or with "ordered".
PROGRAM = """
const { Cluster } = require("ioredis");
const [port, method] = process.argv.slice(1);
const client = new Cluster([{ host: "127.0.0.1", port: Number(port) }], { scaleReads: "slave" }).on("error", () => {});
const key = `{player}:${method}`;
let outcome = "ordered";
async function runPipeline() {
  const results = await client[method]().incr(key).get(key).incr(key).get(key).exec();
  const replies = results.map(([error, reply]) => (error ? NaN : Number(reply)));
  if (!replies.includes(NaN) && (replies[0] !== replies[1] || replies[2] !== replies[3])) outcome = replies.join(" ");
}
runPipeline().then(async () => {
  require("node:readline").createInterface({ input: process.stdin }).on("line", () => console.log(outcome));
  for (;;) await runPipeline().catch(() => {});
});
"""
STOP_COUNT = 5


def reproduce(cluster):
    cluster.start_cluster()
    methods = ["multi"] if IS_CONTROL else ["multi", "pipeline"]
    clients = [start_client("node", "-e", PROGRAM, cluster.nodes[0].port, method) for method in methods]
    require_setup(all(exchange_line(client) == "ordered" for client in clients), "reordered without a fault")
    for _ in range(STOP_COUNT):
        leader = cluster.require_leader()
        leader.stop_process(signal.SIGTERM)
        leader.start_process()
        require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not become healthy")
        require_setup(exchange_line(clients[0]) == "ordered", "a transaction was reordered")
        if (outcome := exchange_line(clients[-1])) != "ordered":
            return [f"INCR, GET, INCR and GET returned {outcome}"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
