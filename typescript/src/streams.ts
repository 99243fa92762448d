import { randomUUID } from "node:crypto";
import { type Daemon, persist, Revision } from "./daemon.js";
import { ApiError, type Refusal } from "./errors.js";
import { expired, GRACE_MS, type Moment, Stopwatch } from "./fresh.js";
import type * as api from "./gen/peersample/v1/sampler_pb.js";
import * as messages from "./messages.js";
import type { Peer, PollEvent, PollResult, PollSchedule, RoundEvent, RoundSchedule } from "./types.js";

const DEFAULT_INTERVAL_MS = 250;
const DEFAULT_TIMEOUT_MS = 700;
const MAX_BEHIND_MS = 3000;

/** Returns how long a poll may take. */
export const timeoutOf = (request: { timeoutMs?: number }) => request.timeoutMs || DEFAULT_TIMEOUT_MS;

export const votersOf = (result: PollResult) => result.votes.map((vote) => vote.peer);

/** What differs between a stream of rounds and one of polls. */
interface Stream<Message, Event> {
  method: string;
  /** The time from a draw until its message is due. */
  takesMs: number;
  request(missed: number | undefined, behindMs: number): object;
  decode(message: Message, drawn: Moment): { event: Event; peers: Peer[] };
  /** Runs between the reader's turn and the next draw. */
  prepare?(): Promise<void>;
}

type Timed = Pick<api.StreamRoundsResponseJson, "elapsedMs" | "refusal">;

/** Asks for each event only once the reader wants it, so none waits in a buffer while the reader is busy. */
async function* paced<Message extends Timed, Event>(
  daemon: Daemon,
  schedule: RoundSchedule,
  stream: Stream<Message, Event>,
): AsyncGenerator<Event | { refusal: Refusal }, void, void> {
  const intervalMs = schedule.intervalMs || DEFAULT_INTERVAL_MS;
  const dueMs = (stream.takesMs > 0 ? 2 : 1) * intervalMs + stream.takesMs; // a stalled daemon may drop one poll without a word
  const call = daemon.begin(schedule.signal);
  try {
    for (let missed = schedule.missed, behindMs = 0; ; missed = 0) {
      let next = performance.now() - behindMs;
      const { pipe, stopwatch, first } = await persist(call, async () => {
        const pipe = await daemon.openPipe(call, stream.method, { "peersample-paced": "1" });
        const request = stream.request(missed, behindMs); // it may run the application's code, which is no part of any age
        const stopwatch = new Stopwatch();
        pipe.send(request);
        pipe.owesRound = true;
        return { pipe, stopwatch, first: await call.hear(pipe.receive<Message>(), dueMs - intervalMs) };
      });
      for (let message = first; ; message = await call.hear(pipe.receive<Message>(), dueMs)) {
        const drawn = stopwatch.drawn(message.elapsedMs);
        const { event, peers } = message.refusal
          ? { event: { refusal: messages.decodeRefusal(message.refusal) }, peers: [] }
          : stream.decode(message, drawn);
        if (!drawn.isFresh(peers, stream.takesMs + GRACE_MS)) {
          // The next stream makes up for what a step of the date has cost.
          behindMs = drawn.ageMs() === Infinity ? Math.min(performance.now() - next, MAX_BEHIND_MS) : 0;
          break;
        }
        next = performance.now() - drawn.ageMs() + intervalMs;
        pipe.owesRound = false;
        yield event;
        call.throwIfCancelled();
        await stream.prepare?.();
        pipe.askForMore();
      }
      // It may be the stream's start that is in doubt, and then all its messages would look old. So another replaces it.
      pipe.close();
      yield { refusal: expired() };
    }
  } finally {
    call.end();
  }
}

export function rounds(daemon: Daemon, schedule: RoundSchedule): AsyncGenerator<RoundEvent, void, void> {
  return paced(daemon, schedule, {
    method: "StreamRounds",
    takesMs: 0,
    request: (missed): api.StreamRoundsRequestJson => ({
      round: messages.encodeRoundRequest({ ...schedule, missed }),
      interval: messages.encodeDuration(schedule.intervalMs),
    }),
    decode(message: api.StreamRoundsResponseJson, drawn) {
      const round = messages.decodeRound(message.round ?? {}, drawn);
      return { event: { round }, peers: round.peers };
    },
  });
}

export function polls(daemon: Daemon, schedule: PollSchedule): AsyncGenerator<PollEvent, void, void> {
  const { query = "" } = schedule;
  const fixed = typeof query === "function" ? "" : Buffer.from(query); // the caller may write over its own
  const nextQuery = typeof query === "function" ? query : () => fixed;
  const name = typeof query === "function" ? randomUUID() : undefined;
  const revision = new Revision();
  let asking: string | undefined;
  return paced(daemon, schedule, {
    method: "StreamPolls",
    takesMs: timeoutOf(schedule),
    request(missed, behindMs): api.StreamPollsRequestJson {
      const poll = messages.encodePollRequest({ ...schedule, missed, query: nextQuery() });
      asking = poll.query;
      const behind = behindMs > 0 ? messages.encodeDuration(behindMs) : undefined;
      return { poll, name, interval: messages.encodeDuration(schedule.intervalMs), behind };
    },
    decode(message: api.StreamPollsResponseJson, drawn) {
      const result = messages.decodeResult(message.result ?? {}, drawn);
      return { event: { result }, peers: votersOf(result) };
    },
    async prepare() {
      const change: api.SetQueryRequestJson = { name, query: messages.encodeBytes(nextQuery()) };
      if (name === undefined || change.query === asking) return;
      try {
        await daemon.change("SetQuery", revision, change, schedule.signal);
        asking = change.query;
      } catch (error) {
        // A stream that is not found has ended, and its next read says why.
        if (!(error instanceof ApiError && error.code === "not_found")) throw error;
      }
    },
  });
}
