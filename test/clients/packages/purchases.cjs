// Runs the operations of packageClient in packages_test.go with ioredis.
const { createInterface } = require("node:readline");
const Redis = require("ioredis");
const { protect } = require("slotkv-ioredis");

const [address, counter, balance, variant] = process.argv.slice(2);
const client = new Redis(`redis://${address}`).on("error", () => {});
if (variant === "package") {
  protect(client);
}
client.defineCommand("incrementByScript", { numberOfKeys: 1, lua: "return redis.call('incr', KEYS[1])" });
const list = `${counter}:list`;
let watchedValue;

function formatReplies(replies) {
  const [error] = replies?.find(([error]) => error) ?? [];
  if (error) {
    throw error;
  }
  return replies?.map(([, value]) => value).join(" ") ?? "aborted";
}

const operations = {
  increment: () => client.incr(counter),
  timed: () => {
    client.options.commandTimeout = 1000;
    return client.incr(counter).finally(() => delete client.options.commandTimeout);
  },
  script: () => client.incrementByScript(counter),
  pipeline: () => client.pipeline().del(list).incr(counter).rpush(list, "a").incr(counter).del(list).exec().then(formatReplies),
  // A read of another caller shares the connection.
  transaction: async () => formatReplies((await Promise.all([client.multi().incr(counter).incr(counter).exec(), client.get(balance)]))[0]),
  // The socket of the first resend fails between MULTI and EXEC.
  "interrupted transaction": () => {
    client.once("connect", () => {
      const { stream } = client;
      const { write } = stream;
      stream.write = (data) => (String(data).includes("request") ? stream.destroy() : write.call(stream, data));
    });
    return operations.transaction();
  },
  watch: async () => {
    await client.watch(balance);
    watchedValue = Number(await client.get(balance));
    return "watching";
  },
  commit: async () => formatReplies((await client.multi().set(balance, watchedValue + 1).incr(counter).exec())?.slice(1)),
};

(async () => {
  for await (const name of createInterface({ input: process.stdin })) {
    console.log(String(await operations[name]().catch((error) => (error.name === "WatchError" ? "aborted" : `failed: ${error.message}`))));
  }
  client.disconnect();
})();
