import type { IncomingMessage } from "node:http";
import type { Call } from "./call.js";
import { type Daemon, persist } from "./daemon.js";
import { ApiError } from "./errors.js";
import { expired, GRACE_MS, type Moment, Stopwatch } from "./fresh.js";
import type * as api from "./gen/peersample/v1/sampler_pb.js";
import { decodeFailure, decodePeer, decodeRefusal } from "./messages.js";
import { HungUp } from "./pipe.js";
import type { Neighbourhood, NeighboursRequest, Peer } from "./types.js";

/** How often the daemon shows that the connection works. */
const HEARTBEAT_MS = 3000;

/** A neighbourhood, and when the daemon made it. */
type Report = Neighbourhood & { made: Moment };

/** Yields a body's lines. It reads only on demand, where node:readline would queue them for a slow reader. */
async function* linesOf(body: IncomingMessage): AsyncGenerator<string, never, void> {
  let rest = "";
  try {
    for await (const text of body.setEncoding("utf8")) {
      const lines = (rest + text).split("\n");
      rest = lines.pop() ?? "";
      yield* lines;
    }
  } catch (cause) {
    throw new HungUp("the daemon has hung up", { cause });
  }
  if (rest) yield rest;
  throw new HungUp("the daemon has hung up");
}

/** Opens one of the daemon's streams. It returns the first report, and a way to read the next. */
function open(daemon: Daemon, call: Call, count: number): Promise<{ first: Report; read: () => Promise<Report> }> {
  return persist(call, async () => {
    const stopwatch = new Stopwatch();
    const body = await daemon.post(call, "StreamNeighbours", { count } satisfies api.StreamNeighboursRequestJson, {
      "peersample-heartbeat": "1",
    });
    if (!body.headers["content-type"]?.includes("json")) {
      throw new ApiError("unimplemented", `the daemon gives no neighbours: HTTP ${body.statusCode}`);
    }
    const lines = linesOf(body);
    let dueMs = 0;
    const read = async () => {
      let m: api.StreamNeighboursResponseJson & api.FailureJson;
      do {
        m = JSON.parse((await call.hear(lines.next(), dueMs)).value);
        if (dueMs === 0) dueMs = m.heartbeat ? HEARTBEAT_MS : Infinity; // a daemon before 0.9.2 sends none
      } while (m.heartbeat);
      if (m.code) throw decodeFailure(m);
      const made = stopwatch.drawn(m.elapsedMs);
      return {
        made,
        peers: (m.peers ?? []).map((peer) => decodePeer(peer, made)),
        refusal: m.refusal && decodeRefusal(m.refusal),
      };
    };
    return { first: await read(), read };
  });
}

export async function* neighbours(daemon: Daemon, request: NeighboursRequest): AsyncGenerator<Neighbourhood, void, void> {
  const call = daemon.begin(request.signal);
  let held: Peer[] = [];
  /** The report that vouches for those held. There is none while the reader has a refusal, or no neighbours. */
  let vouched: Moment | undefined;

  /** A paused daemon can't refuse. So this yields a refusal if a neighbour expires before the event. */
  async function* watching<T>(event: Promise<T>): AsyncGenerator<Neighbourhood, T, void> {
    let timer: NodeJS.Timeout | undefined;
    const lapse = new Promise<"lapse">((resolve) => {
      // Once the date has been set no time is left, but a daemon that runs gets a moment to vouch for them again.
      if (vouched)
        timer = setTimeout(resolve, vouched.ageMs() === Infinity ? GRACE_MS : Math.max(0, vouched.timeLeftMs(held)), "lapse");
    });
    if ((await Promise.race([event, lapse]).finally(() => clearTimeout(timer))) === "lapse") {
      vouched = undefined;
      yield { peers: [...held], refusal: expired() };
    }
    return await event;
  }

  try {
    for (;;) {
      const { first, read } = yield* watching(open(daemon, call, request.count));
      let report = first;
      // An older report may have been replaced since. A new stream starts with the present one.
      while (report.made.isFresh(report.refusal ? [] : report.peers, GRACE_MS)) {
        call.throwIfCancelled();
        held = report.peers;
        vouched = report.refusal || held.length === 0 ? undefined : report.made;
        yield { peers: [...held], refusal: report.refusal };
        report = yield* watching(read());
      }
      if (report === first) {
        // A daemon that is always too late must neither look idle, nor be asked without a pause.
        vouched = undefined;
        yield { peers: [...held], refusal: expired() };
        await call.wait(new Promise((resolve) => setTimeout(resolve, GRACE_MS / 4)));
      }
    }
  } finally {
    call.end();
  }
}
