// Usage: node consumer.js HOST:PORT KEY
//
// Pops with the settings that docs/clients.md recommends for blocking commands. Each line on standard input prints the
// number of elements received.

import { createInterface } from "node:readline";
import { Cluster } from "ioredis";

const [seed, key] = process.argv.slice(2);
const client = new Cluster([`redis://${seed}`], { slotsRefreshInterval: 1000, slotsRefreshTimeout: 300 });
client.on("error", () => {});
let receivedCount = 0;
createInterface({ input: process.stdin }).on("line", () => console.log(receivedCount));
for (;;) {
  if (await client.blpop(key, 30).catch(() => null)) {
    receivedCount++;
  }
}
