// Sends a transaction behind reads and a write in one pipeline, and prints the first error.
const { Cluster } = require("ioredis");

async function main() {
  const [port, scaleReads] = process.argv.slice(2);
  const client = new Cluster([{ host: "127.0.0.1", port: Number(port) }], { scaleReads });
  await client.ping();
  const pipeline = client.pipeline().get("{player}:name").incr("{player}:visits").get("{player}:visits");
  const results = await pipeline.multi().incr("{player}:wallet").exec().exec();
  console.log(results.find(([error]) => error)?.[0].message ?? "ok");
  process.exit(0);
}

main();
