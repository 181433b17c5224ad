// Usage: node watch.js ioredis|node-redis HOST:PORT KEY
//
// The line "watch" on standard input runs WATCH and GET. The line "commit" reads once more, and stores the first value
// less 30 in a transaction. Each prints its result, or "failed".

import { createInterface } from "node:readline";
import { setInterval } from "node:timers";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [libraryName, seed, key] = process.argv.slice(2);

/** @typedef {{watch: () => Promise<string | null>, commit: (value: number) => Promise<unknown>}} Library */

/** @returns {Promise<Library>} */
async function connectIoredis() {
  const client = new Cluster([`redis://${seed}`]);
  client.on("error", () => {});
  await client.ping();
  return {
    watch: () => client.watch(key).then(() => client.get(key)),
    commit: (value) => client.get(key).then(() => client.multi().set(key, value).exec()),
  };
}

/** @returns {Promise<Library>} */
async function connectNodeRedis() {
  const cluster = createCluster({ rootNodes: [{ url: `redis://${seed}` }] });
  cluster.on("error", console.error);
  await cluster.connect();
  const client = await cluster.getNodeClientForKey(key);
  return {
    watch: () => client.watch(key).then(() => client.get(key)),
    // It reads until another node answers, so that requests to a paused leader are still in flight at the commit.
    commit: async (value) => {
      await new Promise((resolve) => setInterval(() => cluster.get(key).then(resolve, () => {}), 50));
      return client.multi().set(key, value).exec();
    },
  };
}

const library = await (libraryName === "ioredis" ? connectIoredis : connectNodeRedis)();
let balance = 0;
for await (const line of createInterface({ input: process.stdin })) {
  try {
    if (line === "watch") {
      balance = Number(await library.watch());
      console.log(balance);
    } else {
      console.log((await library.commit(balance - 30)) ? "committed" : "aborted");
    }
  } catch (error) {
    console.error(error);
    console.log("failed");
  }
}
process.exit(0);
