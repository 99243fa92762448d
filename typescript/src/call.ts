import { Unreachable } from "./errors.js";

/** How long the daemon may be silent after a reply was due. */
const SILENCE_MS = 10_000;
const TICK_MS = 500;

/** One call or stream. It waits for one thing at a time, and hangs up when it ends. */
export class Call {
  /** Closes the connection that the call is using. */
  hangUp?: () => void;
  #cancelled?: { reason: unknown };
  /** The silence so far, over all waits and tries. */
  #ticks = 0;
  #interrupt?: (reason: unknown) => void;
  readonly #onAbort = () => this.end(this.signal?.reason);

  /** It is among the open calls until it ends. */
  constructor(
    private readonly open: Set<Call>,
    private readonly signal?: AbortSignal,
  ) {
    signal?.throwIfAborted();
    signal?.addEventListener("abort", this.#onAbort);
    open.add(this);
  }

  /** Whatever the call waits for, now or later, fails with the reason. */
  end(reason: unknown = "the call has ended"): void {
    this.#cancelled ??= { reason };
    this.#interrupt?.(reason);
    this.hangUp?.();
    this.hangUp = undefined;
    this.signal?.removeEventListener("abort", this.#onAbort);
    this.open.delete(this);
  }

  get cancelled(): boolean {
    return this.#cancelled !== undefined;
  }

  throwIfCancelled(): void {
    if (this.#cancelled) throw this.#cancelled.reason;
  }

  /** Waits for a message of the daemon's, which ends its silence. So does one that fails the call. */
  async hear<T>(message: Promise<T>, dueMs: number): Promise<T> {
    try {
      const heard = await this.wait(message, dueMs);
      this.#ticks = 0;
      return heard;
    } catch (error) {
      if (!(error instanceof Unreachable)) this.#ticks = 0;
      throw error;
    }
  }

  /** Waits for something that is due in so long, unless the call is cancelled or the daemon stays silent. */
  async wait<T>(event: Promise<T>, dueMs = 0): Promise<T> {
    // A stall of this process counts as one tick, so the daemon is not blamed for it.
    const timer = setInterval(() => {
      if (dueMs === Infinity || ++this.#ticks * TICK_MS < dueMs + SILENCE_MS) return;
      this.end(new Unreachable(`the daemon has been silent for ${SILENCE_MS / 1000} s`));
    }, TICK_MS);
    try {
      return await new Promise<T>((resolve, reject) => {
        this.#interrupt = reject;
        event.then(resolve, reject);
        this.throwIfCancelled();
      });
    } finally {
      clearInterval(timer);
    }
  }
}

/** Lets calls run one at a time, in the order in which they came. */
export class Turns {
  #last: Promise<unknown> = Promise.resolve();

  take<T>(call: Call, work: () => Promise<T>): Promise<T> {
    const before = this.#last;
    const done = call.wait(before).then(work);
    this.#last = Promise.allSettled([before, done]).then(() => {}); // it keeps no result alive
    return done;
  }
}
