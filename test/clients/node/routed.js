// Usage: node routed.js ioredis|node-redis standalone|cluster HOST:PORT OWN_TAG SHARED_TAG CA_FILE TIMEOUT_SECONDS
//
// Uses a router with default options, and the default timeout for 0. Each line on standard input names an operation of router_test.go, and is answered
// by a line with its result or its error.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster, WatchError } from "redis";

const [libraryName, mode, address, ownTag, sharedTag, authorityFile, timeoutSeconds] = process.argv.slice(2);
const url = `${authorityFile ? "rediss" : "redis"}://${address}`;
const tls = authorityFile ? { ca: readFileSync(authorityFile) } : undefined;
const timeout = Number(timeoutSeconds) * 1000 || undefined;
const [counter, list, balance] = [`${ownTag}counter`, `${ownTag}list`, `${sharedTag}balance`];

function connectIoredis() {
  const redisOptions = { tls, commandTimeout: timeout, socketTimeout: timeout };
  const client = mode === "cluster" ? new Cluster([url], { redisOptions }) : new Redis(url, redisOptions);
  return {
    increment: () => client.incr(counter),
    pipeline: async () => (await Promise.all([client.llen(list), client.rpush(list, "a"), client.llen(list), client.rpush(list, "b")])).join(" "),
    purchase: async () => {
      await client.watch(balance);
      const value = Number(await client.get(balance));
      return (await client.multi().set(balance, value + 1).exec()) ? "committed" : "aborted";
    },
  };
}

async function connectNodeRedis() {
  const defaults = tls ? { socket: { tls: true, ...tls } } : {};
  const options = timeout ? { commandOptions: { timeout } } : {};
  const client = mode === "cluster" ? createCluster({ rootNodes: [{ url }], defaults, ...options }) : createClient({ url, ...defaults, ...options });
  await client.connect();
  const watcher = mode === "cluster" ? await client.getNodeClientForKey(balance) : client;
  return {
    increment: () => client.incr(counter),
    pipeline: async () => (await Promise.all([client.lLen(list), client.rPush(list, "a"), client.lLen(list), client.rPush(list, "b")])).join(" "),
    purchase: async () => {
      await watcher.watch(balance);
      const value = Number(await watcher.get(balance));
      await watcher.multi().set(balance, value + 1).exec();
      return "committed";
    },
  };
}

const operations = await (libraryName === "ioredis" ? connectIoredis : connectNodeRedis)();
for await (const line of createInterface({ input: process.stdin })) {
  try {
    console.log(String(await operations[line]()));
  } catch (error) {
    console.log(error instanceof WatchError ? "aborted" : `failed: ${error}`);
  }
}
process.exit(0);
