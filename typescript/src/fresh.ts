// The check of "Stale rounds" in the manual. Ages go by a clock that is never set, and never by the daemon's dates.

import { ApiError, Refusal } from "./errors.js";

/** How long a peer's proof holds. */
const VALIDITY_MS = 30_000;
/** The least that is left of any peer that is handed over. */
const MARGIN_MS = 250;
/** How long a message may be handed over after it was due. */
export const GRACE_MS = 1000;
/** A smaller step of the date is ignored. It is under the margin, so a freeze that it hides expires no peer. */
const DATE_SLACK_MS = 100;

export const expired = () => new Refusal("expired", "expired: it was too old to hand over");

/** How far the date is ahead of the steady clock. It changes when the date is set, and when the machine sleeps. */
const dateOffset = () => Date.now() - performance.now();

/** Tells the age of the replies to one request. Make it just before you send that. */
export class Stopwatch {
  #start = performance.now();
  readonly #offset = dateOffset();

  /** Dates a message that was drawn so long after its request arrived. */
  drawn(elapsedMs: unknown): Moment {
    if (typeof elapsedMs !== "number") {
      throw new ApiError("unimplemented", "the daemon states no times: upgrade it to 0.9 or later");
    }
    this.#start = Math.min(this.#start, performance.now() - elapsedMs); // another host's clock may run fast
    return new Moment(this.#start + elapsedMs, this.#offset);
  }
}

/** The earliest time at which a message can have been drawn. */
export class Moment {
  constructor(
    private readonly steady: number,
    private readonly offset: number,
  ) {}

  /** It has no bound once the date has been set, since that may be the only sign that the machine was frozen. */
  ageMs(): number {
    return Math.abs(dateOffset() - this.offset) > DATE_SLACK_MS ? Infinity : performance.now() - this.steady;
  }

  /** Returns when a peer expires whose proof had this age at the draw. */
  expiry(ageMs: number): Date {
    return new Date(this.steady + this.offset + VALIDITY_MS - ageMs);
  }

  /** Returns for how much longer all the peers may be handed over. What is left of a round is no fair sample. */
  timeLeftMs(peers: { ageMs: number }[]): number {
    return VALIDITY_MS - MARGIN_MS - Math.max(0, ...peers.map((peer) => peer.ageMs)) - this.ageMs();
  }

  /** Reports whether a message with these peers is within its limit, and none of them has expired. */
  isFresh(peers: { ageMs: number }[], limitMs: number): boolean {
    return this.ageMs() <= limitMs && this.timeLeftMs(peers) > 0;
  }
}
