// Answers each input line with the number of 100 purchases under ONCE that ioredis has completed within 5 s.
const { createInterface } = require("node:readline");
const { setTimeout } = require("node:timers/promises");
const { Cluster, Command } = require("ioredis");

const [port, mode] = process.argv.slice(2);
const client = new Cluster([{ host: "127.0.0.1", port: Number(port) }]);
let orderCount = 0;

function runPurchase() {
  const token = `{b}:order:${orderCount++}`;
  const command = new Command("once", [token, 600, "DECR", "{b}:wallet"]);
  if (mode === "named") command.getKeys = () => [token];
  return Promise.race([client.sendCommand(command).then(() => true, () => false), setTimeout(5000, false)]);
}

createInterface({ input: process.stdin }).on("line", async () => {
  console.log(String((await Promise.all(Array.from({ length: 100 }, runPurchase))).filter(Boolean).length));
});
