/** By daemon, since a loop may make a new client for each try. */
const ofAllClients = new Map<string, string[]>();

/**
 * The terms of the calls of `answer` that have lost a daemon. A new clear would undo a reply that has replaced them.
 * Each client also keeps its own, so that no other client's call leaves its answerer to clear again.
 */
export class Interrupted {
  #own: string[] = [];

  constructor(private readonly place: string) {}

  add(term: string): void {
    this.#own.push(term);
    ofAllClients.set(this.place, [...(ofAllClients.get(this.place) ?? []), term]);
  }

  /** Takes out a term to go on with, if there is one. */
  resume(): string | undefined {
    const all = ofAllClients.get(this.place) ?? [];
    const term = this.#own.shift() ?? all[0];
    if (term && all.includes(term)) all.splice(all.indexOf(term), 1);
    if (all.length === 0) ofAllClients.delete(this.place);
    return term;
  }

  forget(): void {
    this.#own = [];
    ofAllClients.delete(this.place);
  }
}
