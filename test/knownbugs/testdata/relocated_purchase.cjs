// Watches the wallet with node-redis, and spends 30 coins after two input lines.
const { once } = require("node:events");
const { setTimeout } = require("node:timers/promises");
const { createCluster } = require("redis");

async function main() {
  const cluster = createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${process.argv[2]}` }] });
  await cluster.on("error", () => {}).connect();
  const client = await cluster.getNodeClientForKey("{player}:wallet");
  await client.watch("{player}:wallet");
  const balance = await client.get("{player}:wallet");
  console.log(balance);
  await once(process.stdin, "data");
  // This read connects the client to the current leader of the slot.
  console.log(await cluster.get("{player}:name").catch((error) => error.message));
  await once(process.stdin, "data");
  // The client relocates its queued commands only while an earlier one has no reply. This slot has not moved.
  cluster.get("{b}:name").catch(() => {});
  await setTimeout(2000);
  const outcome = client.multi().set("{player}:wallet", balance - 30).exec().then(() => "committed", (error) => `failed: ${error.message}`);
  console.log(await Promise.race([outcome, setTimeout(10000, "got no reply")]));
  process.exit(0);
}

main();
