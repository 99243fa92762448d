import { setImmediate as nextTurn } from "node:timers/promises";
import type { Call } from "./call.js";
import type { Daemon } from "./daemon.js";
import { ApiError, Unreachable } from "./errors.js";
import type * as api from "./gen/peersample/v1/sampler_pb.js";
import { decodeBytes, encodeBytes } from "./messages.js";
import type { Answerer } from "./types.js";

/** The daemon's limit. */
const MAX_REPLY_BYTES = 1024;
/** How long the daemon waits for queries. */
const TAKE_MS = 2000;

/** The daemon is now one that knows no terms. */
export class RolledBack extends Unreachable {}

/** Answers each query until the call fails, as it does once the term has ended. A daemon before 0.9.2 gives no term. */
export async function answerQueries(daemon: Daemon, call: Call, term: string | undefined, answerer: Answerer): Promise<never> {
  let warned = false;
  // The answerer may write its next reply over this one. So only a promise is awaited before the bytes are copied.
  const respond = async ({ id, address = "", query }: api.QueryJson): Promise<api.AnswerJson> => {
    const given = answerer({ address, data: decodeBytes(query) });
    const reply = typeof given === "object" && "then" in given ? await given : given;
    if (reply === undefined) return { id, decline: true };
    if (Buffer.byteLength(reply) <= MAX_REPLY_BYTES) return { id, reply: encodeBytes(reply) };
    if (!warned) process.emitWarning(`peersample declines queries whose reply has over ${MAX_REPLY_BYTES} bytes`);
    warned = true;
    return { id, decline: true };
  };
  for (let answers: api.AnswerJson[] = []; ;) {
    const request = (): api.TakeQueriesRequestJson => ({ answers, term });
    const { queries = [] } = await daemon
      .exchange<api.TakeQueriesResponseJson>(call, "TakeQueries", request, TAKE_MS)
      .catch((cause) => {
        // Nothing but the term can be invalid, and only to a daemon that has been rolled back since it gave that.
        const rolledBack = term && !call.cancelled && cause instanceof ApiError && cause.code === "invalid_argument";
        throw rolledBack ? new RolledBack("the daemon has restarted", { cause }) : cause;
      });
    const coming: Promise<api.AnswerJson>[] = [];
    for (const query of queries) {
      const answer = respond(query);
      coming.push(answer);
      // The next call begins once this reply is copied, or this one waits for the outside world.
      await call.wait(Promise.race([answer, nextTurn()]));
    }
    answers = await call.wait(Promise.all(coming), Infinity);
  }
}
