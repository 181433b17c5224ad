// Usage: node increments.js ioredis|node-redis HOST:PORT
//
// For each line "command|pipeline|transaction KEY..." on standard input, increments the keys in
// one request of that kind, and prints the reply or the error for each key as a JSON array.

import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

/** @typedef {(kind: string, keys: string[]) => Promise<unknown[]>} Incrementer */

/**
 * @param {string} seed
 * @returns {Promise<Incrementer>}
 */
async function connectIoredis(seed) {
  const client = new Cluster([`redis://${seed}`]);
  return async (kind, keys) => {
    if (kind === "command") {
      return [await client.incr(keys[0])];
    }
    const pipeline = kind === "transaction" ? client.multi() : client.pipeline();
    keys.forEach((key) => pipeline.incr(key));
    const results = await pipeline.exec();
    return (results ?? []).map(([error, reply]) => error ?? reply);
  };
}

/**
 * @param {string} seed
 * @returns {Promise<Incrementer>}
 */
async function connectNodeRedis(seed) {
  const client = createCluster({ rootNodes: [{ url: `redis://${seed}` }] });
  await client.connect();
  return (kind, keys) =>
    kind === "transaction"
      ? client.multi().incr(keys[0]).incr(keys[1]).exec()
      : // The commands of one tick share a pipeline. execAsPipeline would report only the first error.
        Promise.all(keys.map((key) => client.incr(key).catch((error) => error)));
}

const [libraryName, seed] = process.argv.slice(2);
const incrementKeys = await (libraryName === "ioredis" ? connectIoredis : connectNodeRedis)(seed);
for await (const line of createInterface({ input: process.stdin })) {
  const [kind, ...keys] = line.split(" ");
  const replies = await incrementKeys(kind, keys).catch((error) => keys.map(() => error));
  console.log(JSON.stringify(replies.map(String)));
}
process.exit(0);
