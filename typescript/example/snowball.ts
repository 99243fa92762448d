/** The peers in a poll, the votes with which a colour wins one, and the wins in a row that make a streak. */
export const K = 20;
const ALPHA = 15;
const BETA = 20;

/** Snowball. No colour is final: in a split, each side can have a streak for its own. */
export class Snowball {
  readonly #wins = new Map<string, number>();
  #latest?: string;
  #streak = 0;
  #reported?: string;

  constructor(public preference: string) {}

  /** Counts one poll, in which a missing vote is undefined. It returns true if a streak now backs a new preference. */
  record(votes: (string | undefined)[]): boolean {
    // ALPHA is out of K, so a missing vote counts against every colour.
    const colour = votes.find((vote) => vote !== undefined && votes.filter((other) => other === vote).length >= ALPHA);
    if (colour === undefined) {
      this.#streak = 0;
      return false;
    }
    const wins = (this.#wins.get(colour) ?? 0) + 1;
    this.#wins.set(colour, wins);
    this.#streak = colour === this.#latest ? this.#streak + 1 : 1;
    this.#latest = colour;
    if (wins > (this.#wins.get(this.preference) ?? 0) || this.#streak >= BETA) this.preference = colour;
    if (this.#streak < BETA || colour === this.#reported) return false;
    this.#reported = colour;
    return true;
  }
}
