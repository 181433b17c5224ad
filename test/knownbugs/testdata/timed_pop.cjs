// Starts one BLPOP with ioredis, and answers each input line with its state. A timeout of 0 means none.
const { createInterface } = require("node:readline");
const { Cluster } = require("ioredis");

const [port, timeoutMillis] = process.argv.slice(2).map(Number);
const client = new Cluster([{ host: "127.0.0.1", port }], { redisOptions: { commandTimeout: timeoutMillis || undefined } });
let state = "waiting";
client.blpop("queue", 0).then(() => (state = "received"), () => (state = "failed"));
createInterface({ input: process.stdin }).on("line", () => console.log(state));
