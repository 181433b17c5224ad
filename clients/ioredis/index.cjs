"use strict";

const { Buffer } = require("node:buffer");
const { randomUUID } = require("node:crypto");
const writeCommands = require("./write-commands.cjs");

const DEFAULT_TIMEOUT_MILLIS = 60_000;
// This is below the server's limit of an hour, which leaves room for the difference of the clocks.
const MAX_TIMEOUT_MILLIS = 50 * 60_000;
const HANDSHAKE_COMMANDS = new Set(["auth", "client", "hello", "info", "readonly", "select"]);
const UNKNOWN_COMMAND_PREFIX = "ERR unknown command 'request'";
const REFUSAL_PATTERN =
  /^(EXECABORT Transaction rolled back because command \d+ \S+ failed: )?(UNAVAILABLE|OOM|CLUSTERDOWN|NOAUTH|NOPERM)\b/;
// These errors come from the client, and deny only the attempt that it has not written.
const UNSENT_PATTERN = /^(Stream isn't writeable|Command cannot be queued|EXECABORT Transaction discarded because its connection)/;
const STATE = Symbol("slotkv");

/**
 * @typedef {import("ioredis").Command & {[STATE]?: CommandState}} Command
 *
 * @typedef {Record<"commandQueue" | "offlineQueue", import("ioredis").Redis["commandQueue"]>} Queues
 *
 * @typedef {object} CommandState
 * @property {string} name In lower case.
 * @property {number} writeCount The number of connections to which the command has been written.
 * @property {object} [socket] The last of them.
 * @property {string} [identity]
 * @property {number} [deadline] In Unix milliseconds.
 * @property {Transaction} [transaction]
 *
 * @typedef {object} Transaction
 * @property {Command[]} commands They start with MULTI.
 * @property {CommandState[]} watches
 * @property {boolean} hasIdentity
 * @property {boolean} isBroken Its connection has closed before EXEC was written.
 */

/** @param {{command: object} | undefined} item An element of a queue of ioredis. */
const getState = (item) => /** @type {Command | undefined} */ (item?.command)?.[STATE];

/** Reports whether a reply denies only its own attempt. A queued command may have caused the last form. @param {Error} error */
const isRefusal = ({ message }) =>
  REFUSAL_PATTERN.test(message) || message.startsWith(UNKNOWN_COMMAND_PREFIX) || message.includes("discarded because of previous errors");

/** @param {CommandState} state */
const endsTransaction = (state) => state.name === "exec" || state.name === "discard" || state.name === "reset";

/** @param {Transaction} transaction @param {object | undefined} socket */
const hasLostWatch = (transaction, socket) => transaction.watches.some((watch) => watch.socket !== socket);

/** @param {string | Buffer} encoded A command. @param {string[]} prefix ASCII arguments to put before it. */
function prependArguments(encoded, prefix) {
  const headerEnd = encoded.indexOf("\n") + 1;
  const header =
    `*${Number.parseInt(encoded.slice(1, headerEnd).toString(), 10) + prefix.length}\r\n` +
    prefix.map((argument) => `$${argument.length}\r\n${argument}\r\n`).join("");
  return typeof encoded === "string"
    ? header + encoded.slice(headerEnd)
    : Buffer.concat([Buffer.from(header), encoded.subarray(headerEnd)]);
}

/** Returns a copy of a command that has been answered, whose reply is ignored. @param {Command} command */
function copyCommand(command) {
  const ignore = () => {};
  return Object.assign(Object.create(command), { args: [...command.args], resolve: ignore, reject: ignore, setTimeout: ignore });
}

/** Follows the commands of one client. ioredis itself sends the unanswered ones again after a reconnect. */
class Session {
  /** @type {CommandState[]} */ watches = [];
  /** @type {Transaction | undefined} */ transaction;
  /** @type {object | undefined} */ socket;
  /** @type {CommandState | undefined} */ lastWritten;

  /** @param {import("ioredis").Redis} client @param {number} timeout */
  constructor(client, timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  /** Takes each command once, in the order of the application. @param {Command} command */
  addCommand(command) {
    /** @type {CommandState} */
    const state = (command[STATE] = { name: command.name.toLowerCase(), writeCount: 0 });
    if (state.name === "multi") {
      this.transaction ??= { commands: [], watches: this.watches, hasIdentity: false, isBroken: false };
    }
    const transaction = (state.transaction = this.transaction);
    transaction?.commands.push(command);
    if (transaction ? endsTransaction(state) : state.name === "unwatch" || state.name === "reset") {
      this.transaction = undefined;
      this.watches = [];
    } else if (!transaction && state.name === "watch") {
      this.watches.push(state);
    } else if (writeCommands.has(state.name) && !transaction?.hasIdentity) {
      const { commandTimeout } = this.client.options;
      state.identity = randomUUID().replaceAll("-", "").slice(-24);
      state.deadline = commandTimeout ? Date.now() + Math.ceil(Math.min(commandTimeout, MAX_TIMEOUT_MILLIS)) : undefined;
      if (transaction) {
        transaction.hasIdentity = true;
      }
    } else if (!transaction) {
      return state;
    }
    this.interceptCommand(command, state);
    return state;
  }

  /** @param {Command} command @param {CommandState} state */
  interceptCommand(command, state) {
    const session = this;
    const { toWritable, resolve, reject } = command;
    const { transaction } = state;
    // Without an identity, the server cannot be told that the transaction expects a watch.
    const isDiscarded = () =>
      state.name === "exec" && transaction !== undefined && !transaction.hasIdentity && hasLostWatch(transaction, state.socket);
    command.toWritable = function (socket) {
      session.recordWrite(state, socket);
      const encoded = isDiscarded() ? "*1\r\n$7\r\ndiscard\r\n" : toWritable.call(this, socket);
      if (!state.identity) {
        return encoded;
      }
      state.deadline ??= Date.now() + session.timeout;
      const mode = !transaction?.watches.length ? "run" : hasLostWatch(transaction, socket) ? "resolve" : "watched";
      return prependArguments(encoded, ["request", state.identity, String(state.deadline), mode]);
    };
    command.resolve = (value) => resolve(isDiscarded() ? null : value);
    command.reject = (error) => {
      const decidesWrite = transaction ? state.name === "exec" && transaction.hasIdentity : state.identity !== undefined;
      if (error.message.startsWith(UNKNOWN_COMMAND_PREFIX)) {
        error.message = `${UNKNOWN_COMMAND_PREFIX}: the slotkv client package needs routers and nodes of slotkv 0.7.0 or later`;
      }
      const hasOtherAttempt = UNSENT_PATTERN.test(error.message) ? state.writeCount > 0 : isRefusal(error) && state.writeCount > 1;
      if (decidesWrite && hasOtherAttempt) {
        error = new Error("UNKNOWNOUTCOME the write was sent again and refused; it may or may not have been executed", { cause: error });
      }
      reject(error);
    };
  }

  /** @param {CommandState} state @param {object} socket */
  recordWrite(state, socket) {
    state.writeCount++;
    state.socket = socket;
    this.lastWritten = state;
    if (socket !== this.socket) {
      this.socket = socket;
      /** @type {import("node:net").Socket} */ (socket).prependOnceListener("close", () => this.prepareResend(socket));
    }
  }

  /**
   * Precedes the close handler of ioredis, which would fail the rest of a pipeline or transaction that is partly answered.
   * @param {object} socket
   */
  prepareResend(socket) {
    const { client, lastWritten } = this;
    if (socket !== client.stream || client.status !== "ready") {
      return;
    }
    const { commandQueue: queue, offlineQueue } = /** @type {Queues} */ (/** @type {unknown} */ (client));
    // If the socket has failed during a resend, the rest of that is in the offline queue, behind newer commands.
    for (const item of offlineQueue.splice(0, offlineQueue.length) ?? []) {
      (getState(item)?.writeCount ? queue : offlineQueue).push(item);
    }
    const last = getState(queue.peekBack()) ?? lastWritten;
    if (last?.transaction && !endsTransaction(last)) {
      last.transaction.isBroken = true;
    }
    for (const item of queue.toArray()) {
      Object.assign(item, { stream: undefined });
      Object.assign(item.command, { pipelineIndex: undefined });
    }
    const first = queue.peekFront();
    const state = getState(first);
    if (first && state?.transaction) {
      const { commands } = state.transaction;
      for (const answered of commands.slice(0, commands.findIndex((command) => command[STATE] === state)).reverse()) {
        queue.unshift({ ...first, command: copyCommand(answered) });
      }
    }
  }
}

/** @type {WeakSet<object>} */
const protectedClients = new WeakSet();

/**
 * @template {import("ioredis").Redis} Client
 * @param {Client} client
 * @param {{timeout?: number}} [options]
 */
function protect(client, { timeout = DEFAULT_TIMEOUT_MILLIS } = {}) {
  if (typeof client?.sendCommand !== "function" || client.isCluster) {
    throw new TypeError("client must be a standalone Redis client of ioredis, connected to a slotkv router");
  } else if (!Number.isInteger(timeout) || timeout <= 0 || timeout > MAX_TIMEOUT_MILLIS) {
    throw new RangeError(`timeout is ${timeout}, expected an integer from 1 to ${MAX_TIMEOUT_MILLIS} milliseconds`);
  } else if (protectedClients.has(client)) {
    return client;
  }
  protectedClients.add(client);
  const session = new Session(client, timeout);
  const { sendCommand, duplicate } = client;
  client.sendCommand = (/** @type {Command} */ command, stream) => {
    if (stream || client.status !== "connect" || !HANDSHAKE_COMMANDS.has(command.name.toLowerCase())) {
      const state = command[STATE] ?? session.addCommand(command);
      if (state.transaction?.isBroken) {
        command.reject(new Error("EXECABORT Transaction discarded because its connection has closed"));
        return command.promise;
      }
    }
    // ioredis would fail a transaction after a router's stop, although an earlier attempt may have committed.
    Object.assign(client, { staleWatch: false });
    return sendCommand.call(client, command, stream);
  };
  client.duplicate = /** @type {Client["duplicate"]} */ (
    (/** @type {never} */ override) => protect(duplicate.call(client, override), { timeout })
  );
  return client;
}

module.exports = { protect };
