// Usage: node node_redis_after_notice.cjs PORT SCENARIO [MILLISECONDS]
//
// Runs WATCH and GET of KEY on the leader of shard 0, and prints the value. Then waits for a leader notice, runs
// SCENARIO, and prints its result.
const { subscribe } = require("node:diagnostics_channel");
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const { createCluster } = require("redis");

const KEY = "{b}:wallet";
const [port, scenario, milliseconds] = process.argv.slice(2);
const sendPurchase = (nodeClient) => nodeClient.multi().set(KEY, 70).exec();

const scenarios = {
  async transaction(formerLeader, announcer) {
    await sleep(Number(milliseconds));
    const isOwner = await announcer.exists(KEY).catch(() => false);
    return isOwner ? sendPurchase(announcer) : "the leader of shard 1 has changed";
  },
  async equalTransactions(formerLeader, announcer) {
    const error = await sendPurchase(announcer).then(() => "none", String);
    return error.includes("MOVED") ? sendPurchase(formerLeader) : `the unwatched transaction's error is ${error}`;
  },
  watchedTransaction: sendPurchase,
  flush(formerLeader) {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, Number(milliseconds));
    return formerLeader.flushAll();
  },
};

async function main() {
  const notice = new Promise((resolve) => {
    subscribe("net.client.socket", ({ socket }) => {
      socket.prependListener("data", (data) => data.includes("SMIGRATED") && resolve());
    });
  });
  const client = await createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] }).on("error", () => {}).connect();
  await Promise.all([client.exists(KEY), client.exists("a")]);
  const [formerLeader, announcer] = await Promise.all([client.getNodeClientForKey(KEY), client.getNodeClientForKey("a")]);
  await formerLeader.watch(KEY);
  console.log(await formerLeader.get(KEY));
  // With a command in flight, node-redis queues the node's commands for 5 s after the notice, and then relocates them.
  const timer = setInterval(() => formerLeader.ping().catch(() => {}), 50);
  await once(process.stdin, "data");
  const result = notice.then(async () => {
    clearInterval(timer);
    await sleep(1000);
    return scenarios[scenario](formerLeader, announcer);
  });
  console.log(await Promise.race([result.then(String, String), sleep(60_000, "no result within 60 s")]));
  process.exit(0);
}

main();
