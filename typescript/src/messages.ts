// Converts between the package's types and the API's JSON, which may leave out any zero.

import { ApiError, Refusal, type RefusalReason, Unreachable } from "./errors.js";
import type { Moment } from "./fresh.js";
import type * as api from "./gen/peersample/v1/sampler_pb.js";
import type { Bytes, Draw, MissingVote, Peer, PollRequest, PollResult, Round, RoundRequest, Vote } from "./types.js";

export const encodeBytes = (bytes: Bytes) => Buffer.from(bytes).toString("base64");

export const decodeBytes = (base64 = "") => Buffer.from(base64, "base64");

/** Zero means the same as none. */
export const encodeDuration = (ms = 0) => (ms === 0 ? undefined : `${(ms / 1000).toFixed(9)}s`);

export function encodeRoundRequest({ count, minDistinct, allowPartial, pace, missed, open }: RoundRequest) {
  return { count, minDistinct, allowPartial, pace, missed, open } satisfies api.SampleRequestJson;
}

export function encodePollRequest(request: PollRequest): api.PollRequestJson {
  const { query = "", timeoutMs, quorum } = request;
  return { ...encodeRoundRequest(request), query: encodeBytes(query), timeout: encodeDuration(timeoutMs), quorum };
}

export function decodePeer(m: api.PeerJson, drawn: Moment): Peer {
  const { id = "", address = "", prefix = "", ageMs = 0, serviceAddress, serviceKey } = m;
  return { id, address, prefix, ageMs, expiresAt: drawn.expiry(ageMs), serviceAddress, serviceKey };
}

function decodeDraw({ distinct = 0, reach = 0, partial = false, tooSoon = 0 }: api.SampleResponseJson): Draw {
  return { distinct, reach: Number(reach), partial, tooSoon };
}

export function decodeRound(m: api.SampleResponseJson, drawn: Moment): Round {
  return { ...decodeDraw(m), peers: (m.peers ?? []).map((peer) => decodePeer(peer, drawn)) };
}

function decodeVote(m: api.VoteJson, drawn: Moment): Vote {
  const peer = decodePeer(m.peer ?? {}, drawn);
  return m.reply === undefined ? { peer, error: m.error as MissingVote } : { peer, reply: decodeBytes(m.reply) };
}

export function decodeResult(m: api.PollResponseJson, drawn: Moment): PollResult {
  return {
    ...decodeDraw(m),
    votes: (m.votes ?? []).map((vote) => decodeVote(vote, drawn)),
    query: decodeBytes(m.query),
    agreed: m.agreed === undefined ? undefined : decodeBytes(m.agreed),
  };
}

// The API's enum has only the first three, but each message starts with its reason.
const reasons: RefusalReason[] = ["too_few_peers", "catching_up", "cut_off", "expired", "overloaded", "too_many_polls"];

export function decodeRefusal({ message = "", have, need, pace }: api.RefusalJson): Refusal {
  return new Refusal(reasons.find((reason) => message.startsWith(reason)) ?? "other", message, have, need, pace);
}

/** A change has named another revision than this one. Callers of the package never see it. */
export class StaleRevision extends Error {
  constructor(readonly revision: string) {
    super("the revision is stale");
  }
}

export function decodeFailure({ code = "unknown", message = "", refusal, stale }: api.FailureJson): Error {
  if (stale) return new StaleRevision(stale.revision ?? "0");
  const refused = decodeRefusal(refusal ?? { message });
  if (refusal || refused.reason !== "other") return refused;
  return code === "unavailable" ? new Unreachable(message) : new ApiError(code, message); // the daemon is stopping
}
