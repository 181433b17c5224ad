// Watches the wallet. After an input line, it starts another request, and 2 s later writes a profile and spends 30 coins.
const { once } = require("node:events");
const { setTimeout } = require("node:timers/promises");
const { createCluster } = require("redis");

async function main() {
  const [port, profileBytes] = process.argv.slice(2);
  const cluster = createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] });
  await cluster.on("error", () => {}).connect();
  const client = await cluster.getNodeClientForKey("{player}:wallet");
  await client.watch("{player}:wallet");
  const balance = await client.get("{player}:wallet");
  console.log(balance);
  await once(process.stdin, "data");
  cluster.get("{player}:name").catch(() => {});
  await setTimeout(2000);
  const transaction = client.multi().set("{player}:profile", "x".repeat(profileBytes)).set("{player}:wallet", balance - 30);
  const outcome = transaction.exec().then(() => "committed", (error) => `failed: ${error.message}`);
  console.log(await Promise.race([outcome, setTimeout(10000, "got no reply")]));
  process.exit(0);
}

main();
