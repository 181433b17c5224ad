// Answers each input line with the replies to a pipeline of GET, INCR and GET in ioredis.
const { createInterface } = require("node:readline");
const { Cluster } = require("ioredis");

const [port, scaleReads] = process.argv.slice(2);
const client = new Cluster([{ host: "127.0.0.1", port: Number(port) }], { scaleReads });
const key = "{player}:wallet";
createInterface({ input: process.stdin }).on("line", async () => {
  const results = await client.pipeline().get(key).incr(key).get(key).exec();
  console.log(results.map(([error, reply]) => (error ? "failed" : reply)).join(" "));
});
