// Usage: node rounds.js colyseus|socket.io|bull ROUTER ROUTER
//
// Runs two instances of a framework on default options, each on its own router. Each line on standard input starts a round,
// which is answered by a line with "ok" or its error.

import assert from "node:assert/strict";
import { EventEmitter, on, once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";

const [frameworkName, ...addresses] = process.argv.slice(2);
const urls = addresses.map((address) => `redis://${address}`);

async function startColyseus() {
  const { RedisPresence } = await import("@colyseus/redis-presence");
  const { requestFromIPC, subscribeIPC } = await import("@colyseus/core");
  const [lobby, server] = urls.map((url) => new RedisPresence(url));
  const events = new EventEmitter();
  const updates = on(events, "update");
  await lobby.subscribe("$lobby", (data) => events.emit("update", data));
  await subscribeIPC(server, "p:server", (method, args) => `${method} ${args[0]}`);
  return async (round) => {
    assert.equal(await server.hincrbyex("rooms", "created", 1, 60), round + 1);
    await server.publish("$lobby", round);
    assert.deepEqual((await updates.next()).value, [round]);
    // Each request subscribes to a channel of its own for the reply.
    assert.equal(await requestFromIPC(lobby, "p:server", "reserveSeat", [round], 30_000), `reserveSeat ${round}`);
    assert.deepEqual(await lobby.channels("p:*"), ["p:server"]);
  };
}

async function startSocketIo() {
  const { createAdapter } = await import("@socket.io/redis-adapter");
  const { createClient } = await import("redis");
  const { Server } = await import("socket.io");
  const { io } = await import("socket.io-client");
  const [sender, receiver] = await Promise.all(urls.map(async (url) => {
    const [publisher, subscriber] = await Promise.all([createClient({ url }).connect(), createClient({ url }).connect()]);
    const server = new Server(createServer().listen(0, "127.0.0.1"), { adapter: createAdapter(publisher, subscriber) });
    await Promise.all([once(server.httpServer, "listening"), subscriber.ping()]);
    return server;
  }));
  receiver.on("connection", (socket) => socket.join("guild"));
  const player = io(`http://127.0.0.1:${receiver.httpServer.address().port}`);
  const events = new EventEmitter();
  const messages = on(events, "chat");
  player.on("chat", (...args) => events.emit("chat", ...args));
  await new Promise((resolve) => player.once("connect", resolve));
  return async (round) => {
    sender.to("guild").emit("chat", "guild", round);
    sender.emit("chat", "all", round);
    assert.deepEqual((await messages.next()).value, ["guild", round]);
    assert.deepEqual((await messages.next()).value, ["all", round]);
    // It waits for as many replies as PUBSUB NUMSUB counts.
    assert.deepEqual((await sender.in("guild").fetchSockets()).map((socket) => socket.id), [player.id]);
  };
}

async function startBull() {
  const { default: Queue } = await import("bull");
  const [producer, worker] = urls.map((url) => new Queue("{orders}", url));
  const completions = on(producer, "global:completed");
  worker.process(async (job) => job.data.round);
  await Promise.all([producer.isReady(), worker.isReady()]);
  return async (round) => {
    const job = await producer.add({ round }, { delay: round % 2 });
    assert.equal(await job.finished(), round);
    assert.deepEqual((await completions.next()).value.slice(0, 2), [job.id, String(round)]);
  };
}

const runRound = await { colyseus: startColyseus, "socket.io": startSocketIo, bull: startBull }[frameworkName]();
for await (const line of createInterface({ input: process.stdin })) {
  console.log(await runRound(Number(line)).then(() => "ok", (error) => `failed: ${JSON.stringify(String(error))}`));
}
process.exit(0);
