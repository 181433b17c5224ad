// Spends 30 coins under WATCH, and waits for an input line before EXEC.
const { once } = require("node:events");
const { Cluster } = require("ioredis");

async function main() {
  const client = new Cluster([{ host: "127.0.0.1", port: Number(process.argv[2]) }]);
  await client.watch("{player}:wallet");
  const balance = await client.get("{player}:wallet");
  console.log(balance);
  await once(process.stdin, "data");
  try {
    console.log((await client.multi().set("{player}:wallet", balance - 30).exec()) ? "committed" : "aborted");
  } catch (error) {
    console.log(`failed: ${error}`);
  }
  process.exit(0);
}

main();
