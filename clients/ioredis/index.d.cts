import type { Redis } from "ioredis";

export interface ProtectOptions {
  /** Milliseconds within which a write must start, unless the client has a commandTimeout. The default is 60,000. */
  timeout?: number;
}

/** Gives each write of client, and of its duplicates, an identity. It returns client. */
export function protect<Client extends Redis>(client: Client, options?: ProtectOptions): Client;
