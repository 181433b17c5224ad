// Usage: node conflicts.js ioredis|ioredis-connection|node-redis HOST:PORT KEY
//
// Alternates two transactions under WATCH KEY until it is killed. One increments KEY:commits. The other increments
// KEY:violations after 40 writes to KEY, so it commits only if it has lost its WATCH.

import { setTimeout } from "node:timers/promises";
import { Cluster, Command, Redis } from "ioredis";
import { createCluster } from "redis";

const [form, seed, key] = process.argv.slice(2);

/** @typedef {(writeCount: number, counterKey: string) => Promise<unknown>} RunTransaction */

/**
 * @param {{watch: (key: string) => Promise<unknown>, incr: (key: string) => Promise<unknown>}} client
 * @param {number} writeCount
 */
async function watchAndWrite(client, writeCount) {
  await client.watch(key);
  for (let index = 0; index < writeCount; index++) {
    await client.incr(key);
  }
}

/** @returns {Promise<RunTransaction>} */
async function connectIoredis() {
  const cluster = new Cluster([`redis://${seed}`]).on("error", () => {});
  if (form === "ioredis") {
    return (writeCount, counterKey) => watchAndWrite(cluster, writeCount).then(() => cluster.multi().incr(counterKey).exec());
  }
  return async (writeCount, counterKey) => {
    await cluster.exists(key);
    const [address] = cluster.slots[Number(new Command("watch", [key]).getSlot())];
    const connection = new Redis(address, { retryStrategy: null }).on("error", () => {});
    try {
      await watchAndWrite(connection, writeCount);
      await connection.multi().incr(counterKey).exec();
    } finally {
      connection.disconnect();
    }
  };
}

/** @returns {Promise<RunTransaction>} */
async function connectNodeRedis() {
  const cluster = createCluster({ rootNodes: [{ url: `redis://${seed}` }], defaults: { disableOfflineQueue: true } });
  await cluster.on("error", () => {}).connect();
  return async (writeCount, counterKey) => {
    await cluster.exists(key);
    const client = await cluster.getNodeClientForKey(key);
    await watchAndWrite(client, writeCount);
    await client.multi().incr(counterKey).exec();
  };
}

const runTransaction = await (form === "node-redis" ? connectNodeRedis : connectIoredis)();
for (;;) {
  try {
    await runTransaction(40, `${key}:violations`).catch(() => {});
    await runTransaction(0, `${key}:commits`);
  } catch {
    await setTimeout(20);
  }
}
