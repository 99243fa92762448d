import type { Socket } from "node:net";
import { Unreachable } from "./errors.js";
import { decodeFailure } from "./messages.js";

/** Before each message: whether it is a failure, and its length. */
const HEADER_BYTES = 5;
/** Twice the largest reply, which has a thousand of the longest votes. */
const MAX_REPLY_BYTES = 4 << 20;
/** The last messages of a paced reader, which report one dropped round or none, and ask for no other. */
const ONE_MISSED = Buffer.alloc(34);
const NONE_MISSED = Buffer.alloc(1);

/** The connection has closed before a reply. */
export class HungUp extends Unreachable {}

/** A connection for the calls of one method: see "Pipes" in the manual. */
export class Pipe {
  /** A round of its stream has been asked for and not handed over. The daemon is told whether that is so as the pipe closes. */
  owesRound?: boolean;
  #unread: Buffer;
  #wake?: () => void;
  #error?: Error;

  constructor(
    readonly socket: Socket,
    head: Buffer,
  ) {
    this.#unread = head;
    socket.on("data", (data: Buffer) => {
      this.#unread = this.#unread.length > 0 ? Buffer.concat([this.#unread, data]) : data;
      if (this.#unread.length > MAX_REPLY_BYTES) socket.destroy(new Error("the reply is too large"));
      this.#wake?.();
    });
    socket.on("error", (error) => {
      this.#error = error;
    });
    socket.on("end", () => socket.destroy());
    socket.on("close", () => this.#wake?.());
  }

  send(request: object): void {
    this.#write(Buffer.from(JSON.stringify(request)));
  }

  /** Lets the daemon draw the next event of a paced stream. */
  askForMore(): void {
    this.owesRound = true;
    this.#write(Buffer.alloc(0));
  }

  /** Returns the next reply, or throws the daemon's failure. */
  async receive<Reply>(): Promise<Reply> {
    while (this.#unread.length < this.#frameBytes()) {
      if (this.socket.destroyed) throw new HungUp("the daemon has hung up", { cause: this.#error });
      await new Promise<void>((resolve) => {
        this.#wake = resolve;
      });
    }
    const frame = this.#unread.subarray(0, this.#frameBytes());
    this.#unread = this.#unread.subarray(frame.length);
    const message = JSON.parse(frame.toString("utf8", HEADER_BYTES));
    if (frame[0] !== 0) throw decodeFailure(message);
    return message;
  }

  close(): void {
    if (this.owesRound !== undefined) this.#write(this.owesRound ? ONE_MISSED : NONE_MISSED);
    this.socket.destroy();
  }

  #frameBytes(): number {
    return HEADER_BYTES + (this.#unread.length < HEADER_BYTES ? 0 : this.#unread.readUInt32BE(1));
  }

  #write(message: Buffer): void {
    const header = Buffer.alloc(HEADER_BYTES);
    header.writeUInt32BE(message.length, 1);
    this.socket.write(Buffer.concat([header, message])); // the next read finds any failure
  }
}
