// Watches the wallet. After an input line, it reads the prices twice, 11 s apart, ignores errors, and spends 30 coins.
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const { Cluster } = require("ioredis");

async function main() {
  const [port] = process.argv.slice(2);
  const client = new Cluster([{ host: "127.0.0.1", port: Number(port) }]);
  await client.watch("{player}:wallet");
  const balance = await client.get("{player}:wallet");
  console.log(balance);
  await once(process.stdin, "data");
  try {
    await client.get("{player}:prices").catch(() => {});
    await sleep(11000);
    await client.get("{player}:prices").catch(() => {});
    console.log((await client.multi().set("{player}:wallet", balance - 30).exec()) ? "committed" : "aborted");
  } catch (error) {
    console.log(`failed: ${error}`);
  }
  process.exit(0);
}

main();
