// Increments one counter under WATCH from many clients. Each input line is answered with the count of lost updates.
const Redis = require("ioredis");

const [key, ...ports] = process.argv.slice(2);
const CLIENT_COUNT = 40;
const committedValues = new Set();
let commitCount = 0;

async function runClient() {
  const cluster = new Redis.Cluster(ports.map((port) => ({ host: "127.0.0.1", port }))).on("error", () => {});
  for (;;) {
    try {
      await cluster.watch(key);
      const value = Number(await cluster.get(key)) + 1;
      await new Promise((resolve) => setTimeout(resolve, Math.random() * 20));
      const replies = await cluster.multi().set(key, value).exec();
      if (replies && !replies[0][0]) {
        commitCount++;
        committedValues.add(value);
      }
    } catch {
      // An increment with an unknown outcome is not counted.
    }
  }
}

process.stdin.on("data", () => console.log(commitCount - committedValues.size));
for (let index = 0; index < CLIENT_COUNT; index++) runClient();
