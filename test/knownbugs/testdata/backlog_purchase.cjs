// Watches the wallet. After an input line, it sends commandCount unrelated commands that fail, and spends 30 coins.
const { once } = require("node:events");
const { Cluster } = require("ioredis");

async function main() {
  const [port, commandCount] = process.argv.slice(2);
  const client = new Cluster([{ host: "127.0.0.1", port: Number(port) }]);
  await client.watch("{player}:wallet");
  const balance = await client.get("{player}:wallet");
  console.log(balance);
  await once(process.stdin, "data");
  try {
    await Promise.allSettled(Array.from({ length: Number(commandCount) }, () => client.incrby("{player}:visits", "x")));
    console.log((await client.multi().set("{player}:wallet", balance - 30).exec()) ? "committed" : "aborted");
  } catch (error) {
    console.log(`failed: ${error}`);
  }
  process.exit(0);
}

main();
