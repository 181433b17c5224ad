// Watches the wallet with node-redis, and spends 30 coins after an input line. Meanwhile it may send another transaction.
const { once } = require("node:events");
const { setTimeout } = require("node:timers/promises");
const { createCluster } = require("redis");

async function main() {
  const [port, mode] = process.argv.slice(2);
  const cluster = createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] });
  await cluster.on("error", () => {}).connect();
  const client = await cluster.getNodeClientForKey("{player}:wallet");
  await client.watch("{player}:wallet");
  const balance = await client.get("{player}:wallet");
  console.log(balance);
  await once(process.stdin, "data");
  cluster.get("{player}:name").catch(() => {});
  await setTimeout(2000);
  const outcome = client.multi().set("{player}:wallet", balance - 30).exec().then(() => "committed", (error) => `failed: ${error.message}`);
  if (mode === "second-transaction") {
    const newOwner = await cluster.getNodeClientForKey("a");
    await newOwner.multi().incr("{player}:visits").exec().catch(() => {});
  }
  console.log(await Promise.race([outcome, setTimeout(10000, "got no reply")]));
  process.exit(0);
}

main();
