import { randomUUID } from "node:crypto";
import { type IncomingMessage, type RequestOptions, request } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { Call, Turns } from "./call.js";
import { ApiError, Unreachable } from "./errors.js";
import { StaleRevision } from "./messages.js";
import { HungUp, Pipe } from "./pipe.js";

/** How often a request is sent if the daemon hangs up on it each time. */
const MOST_TRIES = 4;
const RETRY_MS = 20;
/** A change fails once others have got in before it so often, and for so long. */
const LEAST_STALE = 8;
const LONGEST_STALE_MS = 10_000;
/** For each method. */
const MAX_IDLE_PIPES = 16;
/** How a connection fails while the daemon is at a limit. */
const HANG_UPS = ["ECONNRESET", "EPIPE", "EAGAIN"];

/** Reports whether a reply is that of a daemon which is stopping, or of a proxy that can't reach it for now. */
function isAway({ statusCode: status = 0, headers }: IncomingMessage): boolean {
  if (status === 429) return !headers["content-type"]?.includes("json"); // the daemon's own names a limit
  return status === 408 || (status >= 500 && status !== 501);
}

function parseAddress(address: string): RequestOptions {
  const socketPath = /^unix:(?:\/\/)?(.+)$/i.exec(address)?.[1];
  if (socketPath) return { socketPath };
  const [, ipv6, host, port] = /^tcp:(?:\/\/)?(?:\[(.+)\]|([^:]+)):(\d+)$/i.exec(address) ?? [];
  if (Number(port) >= 1 && Number(port) <= 65535) return { host: ipv6 ?? host, port };
  throw new TypeError(`api address ${JSON.stringify(address)}: want unix:PATH or tcp:HOST:PORT`);
}

/** Tries again if the daemon has hung up, as it does at a limit or a restart. Every method is safe to repeat. */
export async function persist<T>(call: Call, attempt: () => Promise<T>): Promise<T> {
  for (let tries = 1; ; tries++) {
    try {
      return await attempt();
    } catch (error) {
      if (!(error instanceof HungUp) || tries === MOST_TRIES) throw error;
      await call.wait(sleep(RETRY_MS));
    }
  }
}

/** What a client last heard of the revision of something that it changes. */
export class Revision {
  known = "0";
  /** A client's own changes take turns, or they would make each other stale. */
  readonly turns = new Turns();
}

/** The connections to one daemon. */
export class Daemon {
  readonly #at: RequestOptions;
  /** The daemon keeps the rounds of one name independent of each other. */
  readonly #name = randomUUID();
  readonly #calls = new Set<Call>();
  readonly #idle = new Map<string, Pipe[]>();
  readonly #closed = new AbortController();

  constructor(private readonly address: string) {
    this.#at = parseAddress(address);
  }

  /** It is the same however the address was spelled. */
  get place(): string {
    return JSON.stringify(this.#at);
  }

  /** The caller must end it. */
  begin(signal?: AbortSignal): Call {
    this.#closed.signal.throwIfAborted();
    return new Call(this.#calls, signal);
  }

  async run<T>(signal: AbortSignal | undefined, work: (call: Call) => Promise<T>): Promise<T> {
    const call = this.begin(signal);
    try {
      return await work(call);
    } finally {
      call.end();
    }
  }

  close(): void {
    this.#closed.abort(new DOMException("the client is closed", "AbortError"));
    for (const call of this.#calls) call.end(this.#closed.signal.reason);
    this.#closeIdle();
  }

  #closeIdle(): void {
    for (const idle of this.#idle.values()) for (const pipe of idle.splice(0)) pipe.close();
  }

  /** Sends one request through a pipe, and returns its reply. The message is made anew for each time that it is sent. */
  exchange<Reply>(call: Call, method: string, message: () => object, dueMs = 0): Promise<Reply> {
    return persist(call, async () => {
      call.throwIfCancelled();
      const idle = this.#idle.get(method) ?? [];
      this.#idle.set(method, idle);
      while (idle.at(-1)?.socket.destroyed) idle.pop();
      const pipe = idle.pop() ?? (await this.openPipe(call, method));
      call.hangUp = () => pipe.close();
      try {
        pipe.send(message());
        return await call.hear(pipe.receive<Reply>(), dueMs);
      } catch (error) {
        // What has broken this pipe has probably broken the others, and each would cost a try to find that out.
        if (error instanceof Unreachable) this.#closeIdle();
        throw error;
      } finally {
        // A cancelled call has closed its pipe, so no late reply can reach the next one.
        call.hangUp = undefined;
        pipe.socket.unref(); // an idle client lets the process exit
        if (idle.push(pipe) > MAX_IDLE_PIPES) idle.shift()?.close();
      }
    });
  }

  /** Makes a change that no earlier one can undo, even one that was given up and arrives late. */
  change<Reply>(method: string, revision: Revision, message: object, signal?: AbortSignal): Promise<Reply> {
    return this.run(signal, (call) =>
      revision.turns.take(call, async () => {
        for (let tries = 1, began = performance.now(); ; tries++) {
          try {
            const request = () => ({ ...message, ifRevision: revision.known });
            const reply = await this.exchange<Reply & { revision: string }>(call, method, request);
            revision.known = reply.revision;
            return reply;
          } catch (error) {
            if (!(error instanceof StaleRevision)) throw error;
            revision.known = error.revision;
            if (tries >= LEAST_STALE && performance.now() - began > LONGEST_STALE_MS) {
              throw new ApiError("aborted", "the change was not made: other callers' changes kept getting in before it");
            }
          }
        }
      }),
    );
  }

  /** Opens a pipe in place of the call's last connection. */
  async openPipe(call: Call, method: string, headers = {}): Promise<Pipe> {
    const reply = await this.#request(call, method, { connection: "upgrade", upgrade: "pipe+json", ...headers });
    call.throwIfCancelled();
    if (!(reply instanceof Pipe)) {
      throw new ApiError("unimplemented", `${this.address} has no pipe for ${method}: HTTP ${reply.statusCode}`);
    }
    call.hangUp = () => reply.close();
    return reply;
  }

  /** Calls a method over HTTP, in place of the call's last connection. */
  async post(call: Call, method: string, message: object, headers: object): Promise<IncomingMessage> {
    return (await this.#request(
      call,
      method,
      { "content-type": "application/json", ...headers },
      JSON.stringify(message),
    )) as IncomingMessage;
  }

  #request(call: Call, method: string, headers: object, body?: string): Promise<Pipe | IncomingMessage> {
    call.throwIfCancelled();
    call.hangUp?.();
    const sent = request({
      ...this.#at,
      agent: false,
      method: body === undefined ? "GET" : "POST",
      path: `/peersample.v1.SamplerService/${method}`,
      headers: { "peersample-client": this.#name, ...headers },
    });
    call.hangUp = () => sent.destroy();
    return call.wait(
      new Promise((resolve, reject) => {
        sent.on("upgrade", (_, socket, head) => resolve(new Pipe(socket, head)));
        sent.on("response", (reply) => {
          if (isAway(reply)) reject(new Unreachable(`cannot reach a daemon at ${this.address}: HTTP ${reply.statusCode}`));
          else resolve(reply);
        });
        sent.on("error", (cause) => reject(this.#explain(cause)));
        sent.end(body);
      }),
    );
  }

  #explain(cause: NodeJS.ErrnoException): Error {
    const message = `cannot reach a daemon at ${this.address}: ${cause.code ?? cause.message}`;
    if (cause.code === "EACCES" && this.#at.socketPath) {
      return new ApiError("permission_denied", `${message}; only the daemon's user and group may use its socket`);
    }
    return new (HANG_UPS.includes(cause.code ?? "") ? HungUp : Unreachable)(message, { cause });
  }
}
