// Usage: node purchases.js HOST:PORT KEY...
//
// Runs one BullMQ queue for each key, in the key's slot. Each job is a purchase that increments the key under ONCE.
// Any error fails the program until a line arrives on standard input. At the end of the input it stops adding
// jobs, and checks that each was charged once and that its completion was read from the queue's event stream.
import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, QueueEvents, Worker } from "bullmq";
import { Cluster } from "ioredis";

const RETRY_DELAY_MS = 20;
const MAX_OPEN_JOB_COUNT = 20;
// A job whose reply a failover has lost is run again after these times, which are 30 s by default.
const STALL_OPTIONS = { lockDuration: 4000, stalledInterval: 1000, maxStalledCount: 100 };

const [seed, ...keys] = process.argv.slice(2);
let isTolerant = false;
let isStopped = false;
process.stdin.on("data", () => {
  isTolerant = true;
  console.log("tolerating faults");
});
once(process.stdin, "end").then(() => {
  isStopped = true;
});

/** @param {unknown} error */
function checkError(error) {
  // On a busy machine, the shortened lock of a job can expire without a fault.
  if (!isTolerant && !/\block\b|active state/i.test(String(error))) {
    throw error;
  }
}

function connect() {
  return new Cluster([`redis://${seed}`]).on("error", () => {});
}

/**
 * @template T
 * @param {() => Promise<T>} request It must be idempotent.
 * @returns {Promise<T>}
 */
async function retryRequest(request) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      checkError(error);
      await sleep(RETRY_DELAY_MS);
    }
  }
}

/** @param {string} key */
async function runQueue(key) {
  const client = connect();
  const queue = new Queue("purchases", { connection: connect(), prefix: key }).on("error", checkError);
  const events = new QueueEvents("purchases", { connection: connect(), prefix: key, lastEventId: "0-0" }).on("error", checkError);
  /** @type {Set<string>} */
  const completedIDs = new Set();
  events.on("completed", ({ jobId }) => completedIDs.add(jobId));
  events.on("failed", ({ jobId, failedReason }) => assert.fail(`job ${jobId} of key ${key} failed: ${failedReason}`));
  /** @param {import("bullmq").Job} job */
  const chargePurchase = (job) => retryRequest(() => client.call("ONCE", `${key}:${job.id}`, 600, "INCRBY", key, job.data.price));
  new Worker("purchases", chargePurchase, { connection: connect(), prefix: key, concurrency: 4, ...STALL_OPTIONS }).on("error", checkError);

  let addedCount = 0;
  while (!isStopped || completedIDs.size < addedCount) {
    if (isStopped || addedCount - completedIDs.size >= MAX_OPEN_JOB_COUNT) {
      await sleep(RETRY_DELAY_MS);
      continue;
    }
    // The ID makes a repeated add a no-op. Some jobs pass through the delayed and prioritized sets.
    const options = { jobId: `order-${addedCount}`, delay: addedCount % 5 === 0 ? 10 : 0, priority: addedCount % 7 === 0 ? 1 : 0 };
    await retryRequest(() => queue.add("purchase", { price: 1 }, options));
    addedCount++;
  }
  assert.equal(Number(await retryRequest(() => client.get(key))), addedCount, `the charges of key ${key} differ from its jobs`);
  assert.equal(await retryRequest(() => queue.getCompletedCount()), addedCount);
  console.error(`key ${key}: ${addedCount} jobs`);
}

await Promise.all(keys.map(runQueue));
process.exit(0);
