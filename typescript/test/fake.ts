import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer, type Server, type ServerResponse } from "node:http";
import type { Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { Client } from "peersample";

export const peer = (ageMs = 0) => ({ id: "ab", address: "192.0.2.1:7946", ageMs });

/** A queue that can be awaited. */
class Inbox<T> {
  readonly items: T[] = [];
  #wake?: () => void;

  put(item: T): void {
    this.items.push(item);
    this.#wake?.();
  }

  async take(): Promise<T> {
    while (this.items.length === 0) {
      await new Promise<void>((resolve) => {
        this.#wake = resolve;
      });
    }
    return this.items.shift() as T;
  }
}

/** The daemon's end of a pipe. */
export class FakePipe {
  readonly frames = new Inbox<Buffer>();
  readonly closed: Promise<unknown>;

  constructor(
    readonly method: string,
    readonly socket: Socket,
  ) {
    let unread = Buffer.alloc(0);
    socket.on("data", (data) => {
      for (unread = Buffer.concat([unread, data]); unread.length >= 5 && unread.length >= 5 + unread.readUInt32BE(1);) {
        this.frames.put(unread.subarray(5, 5 + unread.readUInt32BE(1)));
        unread = unread.subarray(5 + unread.readUInt32BE(1));
      }
    });
    socket.on("error", () => {}).on("end", () => socket.destroy());
    this.closed = new Promise((resolve) => socket.on("close", resolve));
    socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: pipe+json\r\n\r\n");
  }

  async request() {
    return JSON.parse((await this.frames.take()).toString());
  }

  send(message: object, failed = false): void {
    this.socket.write(frame(message, failed));
  }

  /** Replies to the next request, and returns that. */
  async serve(message: object, failed = false) {
    const request = await this.request();
    this.send(message, failed);
    return request;
  }
}

export function frame(message: object, failed = false): Buffer {
  const body = Buffer.from(JSON.stringify(message));
  const header = Buffer.from([Number(failed), 0, 0, 0, 0]);
  header.writeUInt32BE(body.length, 1);
  return Buffer.concat([header, body]);
}

/** A daemon that says only what a test tells it to, and a client of it whose clocks the test can move. */
export class Fake {
  readonly pipes = new Inbox<FakePipe>();
  readonly posts = new Inbox<ServerResponse>();
  readonly server: Server = createServer((_, response) =>
    this.posts.put(response.setHeader("content-type", "application/x-ndjson")),
  );
  readonly client: Client;
  readonly path: string;
  #steady = 0;
  #date = 0;

  static async start(t: TestContext): Promise<Fake> {
    const fake = new Fake(t);
    await once(fake.server.listen(fake.path), "listening");
    return fake;
  }

  private constructor(t: TestContext) {
    const dir = mkdtempSync(join(tmpdir(), "api"));
    this.path = join(dir, "api.sock");
    this.client = new Client(`unix:${this.path}`);
    this.server.on("upgrade", ({ url = "" }, socket: Socket) => this.pipes.put(new FakePipe(url.split("/")[2] ?? "", socket)));
    // Time stands still but for the test, so a busy machine changes no verdict.
    t.mock.method(performance, "now", () => this.#steady);
    t.mock.method(Date, "now", () => 1e12 + this.#date);
    t.after(() => {
      this.client.close();
      this.server.close().closeAllConnections();
      rmSync(dir, { recursive: true });
    });
  }

  pass(ms: number): void {
    this.#steady += ms;
    this.#date += ms;
  }

  setDate(byMs: number): void {
    this.#date += byMs;
  }
}
