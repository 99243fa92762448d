/**
 * The first three are the node's own. `expired` stands in for a round or a poll that was too old to hand over.
 * `overloaded` and `too_many_polls` have asked nobody. The message explains any `other`.
 */
export type RefusalReason = "too_few_peers" | "catching_up" | "cut_off" | "expired" | "overloaded" | "too_many_polls" | "other";

/** There is no round or poll this time. Skip it and ask again later; never use other peers in its place. */
export class Refusal extends Error {
  override readonly name = "Refusal";

  constructor(
    readonly reason: RefusalReason,
    message: string,
    /** The prefixes that the node has, and that it needs. Only the node's own reasons give them. */
    readonly have = 0,
    readonly need = 0,
    /** Unless zero, the node serves callers that take this many samples a second. */
    readonly pace = 0,
  ) {
    super(message);
  }
}

/** The daemon is not running, has hung up, or has been silent for 10 s, or a proxy can't reach it. A change may or may not have been made. */
export class Unreachable extends Error {
  override readonly name = "Unreachable";
}

/** The daemon has rejected the call, with a code such as `invalid_argument` or `failed_precondition`. Its socket can say `permission_denied`. */
export class ApiError extends Error {
  override readonly name = "ApiError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}
