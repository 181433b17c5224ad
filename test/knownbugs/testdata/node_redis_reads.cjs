// Answers each input line with the number of ten reads that node-redis has completed within 1 s.
// The mode "replicas" sets useReplicas.
const { createInterface } = require("node:readline");
const { setTimeout } = require("node:timers/promises");
const { createCluster } = require("redis");

async function main() {
  const [port, ...modes] = process.argv.slice(2);
  const client = createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }], useReplicas: modes.includes("replicas") });
  client.on("error", () => {});
  const connection = client.connect();
  const readKey = () => connection.then(() => client.get("key")).then(() => true, () => false);
  createInterface({ input: process.stdin }).on("line", async () => {
    const results = await Promise.all(Array.from({ length: 10 }, () => Promise.race([readKey(), setTimeout(1000, false)])));
    console.log(String(results.filter(Boolean).length));
  });
}

main();
