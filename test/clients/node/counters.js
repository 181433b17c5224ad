// Usage: node counters.js ioredis|ioredis-replicas|node-redis|node-redis-replicas HOST:PORT KEY...
//
// Increments each key in its own loop and checks every reply. A line on standard
// input switches to ONCE with retries, and the end of the input stops the loops.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, Command } from "ioredis";
import { createCluster } from "redis";

const INCREMENT_SCRIPT = "return redis.call('INCR', KEYS[1])";
const RETRY_DELAY_MS = 20;

/**
 * @typedef {object} Library
 * @property {Array<(key: string) => Promise<unknown[]>>} incrementers Each increments a key once or more.
 * @property {(key: string, token: string) => Promise<unknown>} incrementOnce
 * @property {(key: string) => Promise<unknown>} readValue
 */

/**
 * @param {Array<[Error | null, unknown]> | null} results
 * @returns {unknown[]}
 */
function unwrapResults(results) {
  assert.ok(results);
  return results.map(([error, reply]) => {
    assert.ifError(error);
    return reply;
  });
}

/**
 * @param {string} seed
 * @param {boolean} usesReplicas
 * @returns {Promise<Library>}
 */
async function connectIoredis(seed, usesReplicas) {
  const client = new Cluster([`redis://${seed}`], { scaleReads: usesReplicas ? "slave" : "master" });
  client.on("error", () => {});
  return {
    incrementers: [
      async (key) => [await client.incr(key)],
      async (key) => unwrapResults(await client.multi().incr(key).incr(key).exec()),
      async (key) => unwrapResults(await client.pipeline().incr(key).exec()),
      async (key) => [await client.eval(INCREMENT_SCRIPT, 1, key)],
    ],
    incrementOnce: (key, token) => {
      const command = new Command("once", [token, 600, "INCR", key]);
      command.getKeys = () => [token];
      assert.equal(command.getSlot(), new Command("incr", [key]).getSlot());
      return /** @type {Promise<unknown>} */ (client.sendCommand(command));
    },
    readValue: (key) => client.get(key),
  };
}

/**
 * @param {string} seed
 * @param {boolean} useReplicas
 * @returns {Promise<Library>}
 */
async function connectNodeRedis(seed, useReplicas) {
  const client = createCluster({ rootNodes: [{ url: `redis://${seed}` }], useReplicas });
  client.on("error", () => {});
  await client.connect();
  return {
    incrementers: [
      async (key) => [await client.incr(key)],
      (key) => client.multi().incr(key).incr(key).exec(),
      async (key) => [await client.eval(INCREMENT_SCRIPT, { keys: [key] })],
    ],
    incrementOnce: (key, token) => client.sendCommand(token, false, ["ONCE", token, "600", "INCR", key]),
    readValue: (key) => client.get(key),
  };
}

const [libraryName, seed, ...keys] = process.argv.slice(2);
const usesReplicas = libraryName.endsWith("-replicas");
const library = await (libraryName.startsWith("ioredis") ? connectIoredis : connectNodeRedis)(seed, usesReplicas);

let isTolerant = false;
let isStopped = false;
process.stdin.on("data", () => {
  isTolerant = true;
  console.log("tolerating faults");
});
process.stdin.on("end", () => {
  isStopped = true;
});

/**
 * @param {string} key
 * @returns {Promise<void>}
 */
async function runCounter(key) {
  let value = 0;
  for (let round = 0; !isStopped; round++) {
    const replies = isTolerant
      ? await library.incrementOnce(key, `${key}:${value}`).then(
          (reply) => [reply],
          () => sleep(RETRY_DELAY_MS, []),
        )
      : await library.incrementers[round % library.incrementers.length](key);
    for (const reply of replies) {
      assert.equal(reply, ++value, `round ${round} on key ${key} returned ${reply}, expected ${value}`);
    }
    if (usesReplicas && replies.length > 0) {
      const reply = await library.readValue(key).catch((error) => (isTolerant ? value : Promise.reject(error)));
      assert.equal(Number(reply), value, `GET ${key} returned ${reply}, expected ${value}`);
    }
  }
}

await Promise.all(keys.map(runCounter));
process.exit(0);
