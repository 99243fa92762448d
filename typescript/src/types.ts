import type { Refusal } from "./errors.js";

/** A string is sent as UTF-8. A query or a reply may have 1,024 bytes. */
export type Bytes = Uint8Array | string;

export interface Cancellable {
  /** Gives the call up, which then fails with the signal's reason. */
  signal?: AbortSignal;
}

export interface RoundRequest extends Cancellable {
  /** The number of peers, from 1 to 1,000. */
  count: number;
  /** Refuse a round with fewer distinct prefixes than this. */
  minDistinct?: number;
  /** Accept samples from a node that is cut off. They may be unfair. */
  allowPartial?: boolean;
  /** The samples a second that you take, if that is under 80. */
  pace?: number;
  /** How many rounds you were given and have dropped unused, since you last said so. */
  missed?: number;
  /** How many rounds you hold, and may yet drop. */
  open?: number;
}

export interface PollRequest extends RoundRequest {
  query?: Bytes;
  /** How long to wait for replies, up to 3,000. Without it, or with zero, it is 700. */
  timeoutMs?: number;
  /** End the poll once this many replies are equal, or no longer can be. It must be over half of `count`. */
  quorum?: number;
}

export interface RoundSchedule extends RoundRequest {
  /** From 10 ms to an hour. Without it, or with zero, it is 250. */
  intervalMs?: number;
}

export interface PollSchedule extends Omit<PollRequest, "query">, RoundSchedule {
  /** A function is called again after each turn of your loop. Polls overlap, so go by each result's own `query`. */
  query?: Bytes | (() => Bytes);
}

export interface NeighboursRequest extends Cancellable {
  /** The number of slots, from 1 to 64. */
  count: number;
}

export interface Change extends Cancellable {
  /** How long the change holds. Without it, or with zero, a reply stands for 10 s and a switch for good. */
  expiresInMs?: number;
}

/** What a node tells its peers of its application. */
export interface Service extends Cancellable {
  /** Zero means none. */
  port: number;
  /** Up to 64 bytes. A string is hex, as in a `Peer`. */
  key: Uint8Array | string;
}

/** A peer that has proved its address and key. */
export interface Peer {
  /** Its Ed25519 public key, in hex. */
  id: string;
  /** The IP:PORT that answered. */
  address: string;
  /** The range of addresses that it was drawn from. */
  prefix: string;
  /** The time from its proof to the draw, at most. It includes a margin, usually of 2.25 s. */
  ageMs: number;
  /** Do not use a round's peer after this time, which is by this machine's date. */
  expiresAt: Date;
  /** The IP:PORT of its application, if it has a service port. */
  serviceAddress?: string;
  /** Its application's key in hex, if it has one. */
  serviceKey?: string;
}

/** What a round and a poll both say of their draw. */
export interface Draw {
  /** The number of different prefixes among the peers. */
  distinct: number;
  /** The share of the network that the node reaches. */
  reach: number;
  /** The node is cut off. Only `allowPartial` gets such a draw. */
  partial: boolean;
  /** How many peers may repeat your last 19 rounds other than by chance. */
  tooSoon: number;
}

export interface Round extends Draw {
  peers: Peer[];
}

export type MissingVote = "no_reply" | "declined" | "bad_reply" | "not_awaited";

export type Vote = { peer: Peer; reply: Buffer; error?: undefined } | { peer: Peer; reply?: undefined; error: MissingVote };

export interface PollResult extends Draw {
  /** One for each place of the round. Compare a tally with their number, not with that of the replies. */
  votes: Vote[];
  /** What was asked. */
  query: Buffer;
  /** The reply that has reached the quorum. With a quorum the votes are the quickest, and no fair sample: use only this. */
  agreed?: Buffer;
}

export type RoundEvent = { round: Round; refusal?: undefined } | { round?: undefined; refusal: Refusal };

export type PollEvent = { result: PollResult; refusal?: undefined } | { result?: undefined; refusal: Refusal };

export interface Neighbourhood {
  /** All the neighbours. Keep each until a later event lacks it, whatever its `expiresAt`. */
  peers: Peer[];
  /** The peers are those from before. Keep them, but attackers' share of those that still work has no bound. */
  refusal?: Refusal;
}

/** A question from another node. Anyone may ask, and may ask anything. */
export interface Query {
  /** The caller's IP:PORT. */
  address: string;
  data: Buffer;
}

/**
 * Returns the reply, or undefined to decline. It must be quick, and may be asked the same query twice.
 * The reply is copied as soon as it is returned, or its promise gives it. While one call awaits I/O, others may run.
 */
export type Answerer = (query: Query) => Bytes | undefined | Promise<Bytes | undefined>;
