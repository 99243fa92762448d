import { setTimeout as sleep } from "node:timers/promises";
import { answerQueries, RolledBack } from "./answers.js";
import { type Call, Turns } from "./call.js";
import { Daemon, Revision } from "./daemon.js";
import { ApiError, Refusal, Unreachable } from "./errors.js";
import { expired, GRACE_MS, type Moment, Stopwatch } from "./fresh.js";
import type * as api from "./gen/peersample/v1/sampler_pb.js";
import { Interrupted } from "./interrupted.js";
import * as messages from "./messages.js";
import { neighbours } from "./neighbours.js";
import { polls, rounds, timeoutOf, votersOf } from "./streams.js";
import type * as types from "./types.js";

/** The daemon's limit on one process's open polls. */
const MAX_OPEN_POLLS = 256;
/** A poll beyond the limit waits for its refusal, so that a loop which asks again at once leaves time for the others. */
const REFUSAL_DELAY_MS = 250;
/** How long the daemon holds each call of `waitReady`, and the pace of calls while it is absent. */
const READY_MS = 5000;
const ABSENT_MS = 100;

/**
 * A client of one daemon. It connects when first used, and again after the daemon restarts.
 *
 * A call fails with a `Refusal`, with `Unreachable` or with an `ApiError`. A stream yields its refusals and throws
 * the other two, and leaving its loop hangs up. Nothing is handed over that a stall or a step of the date may have made stale.
 *
 * A client's rounds are independent of each other, so give each consumer its own, and keep it.
 */
export class Client {
  readonly #daemon: Daemon;
  readonly #reply = new Revision();
  readonly #switches = new Revision();
  readonly #settings = new Revision();
  /** The daemon answers a sample at once, so more connections would gain nothing. */
  readonly #samples = new Turns();
  readonly #interrupted: Interrupted;
  #openPolls = 0;
  /** The rounds that no caller has had, until the next call of their method reports them. */
  readonly #lost = { Sample: 0, Poll: 0 };

  /** The address is `unix:PATH` or `tcp:HOST:PORT`. */
  constructor(address: string) {
    this.#daemon = new Daemon(address);
    this.#interrupted = new Interrupted(this.#daemon.place);
  }

  /** Returns as soon as the node serves, and waits for the daemon to start if need be. It needs a daemon of 0.9 or later. */
  async waitReady({ signal }: types.Cancellable = {}): Promise<void> {
    const request = (): api.WaitReadyRequestJson => ({ timeout: messages.encodeDuration(READY_MS) });
    for (;;) {
      try {
        await this.#daemon.run(signal, (call) => this.#daemon.exchange(call, "WaitReady", request, READY_MS));
        return;
      } catch (error) {
        signal?.throwIfAborted(); // its reason may be of any class
        if (error instanceof Unreachable) await sleep(ABSENT_MS);
        else if (!(error instanceof Refusal)) throw error;
      }
    }
  }

  /** Returns one round, without waiting for the network. */
  sample(request: types.RoundRequest): Promise<types.Round> {
    return this.#daemon.run(request.signal, (call) =>
      this.#samples.take(call, () =>
        this.#draw(call, "Sample", messages.encodeRoundRequest(request), 0, (m: api.SampleResponseJson, drawn) => {
          const round = messages.decodeRound(m, drawn);
          return [round, round.peers];
        }),
      ),
    );
  }

  /** Asks a round's peers. It returns once all have replied or the quorum is decided, or at the timeout. */
  poll(request: types.PollRequest): Promise<types.PollResult> {
    return this.#daemon.run(request.signal, async (call) => {
      if (this.#openPolls === MAX_OPEN_POLLS) {
        await call.wait(sleep(REFUSAL_DELAY_MS));
        throw new Refusal("too_many_polls", `too_many_polls: ${MAX_OPEN_POLLS} are open`);
      }
      const message = messages.encodePollRequest({ ...request, open: (request.open ?? 0) + this.#openPolls });
      this.#openPolls++;
      try {
        return await this.#draw(call, "Poll", message, timeoutOf(request), (m: api.PollResponseJson, drawn) => {
          const result = messages.decodeResult(m, drawn);
          return [result, votersOf(result)];
        });
      } finally {
        this.#openPolls--;
      }
    });
  }

  /** Yields a round or a refusal at once, and then at each interval. None is drawn while your loop is busy. */
  rounds(schedule: types.RoundSchedule): AsyncGenerator<types.RoundEvent, void, void> {
    return rounds(this.#daemon, schedule);
  }

  /** Starts a poll at once and then at each interval, and yields the outcomes in order. None starts while your loop is busy. */
  polls(schedule: types.PollSchedule): AsyncGenerator<types.PollEvent, void, void> {
    return polls(this.#daemon, schedule);
  }

  /** Yields all the node's lasting neighbours at once, and again as they change or are verified. The first set may be empty. */
  neighbours(request: types.NeighboursRequest): AsyncGenerator<types.Neighbourhood, void, void> {
    return neighbours(this.#daemon, request);
  }

  /** Gives one reply to every query, by default for 10 s. Renew it after each poll, so that the node stops voting if you stop. */
  async setReply(reply: types.Bytes, { expiresInMs, signal }: types.Change = {}): Promise<void> {
    const change: api.SetReplyRequestJson = {
      reply: messages.encodeBytes(reply),
      expiresIn: messages.encodeDuration(expiresInMs),
    };
    await this.#changeReply(change, signal);
  }

  /** Ends the reply of `setReply`, if one stands. */
  async clearReply({ signal }: types.Cancellable = {}): Promise<void> {
    await this.#changeReply({ clear: true }, signal);
    this.#interrupted.forget(); // the application has said that it wants to take queries
  }

  /**
   * Ends any reply that stands, and answers each query until it is cancelled or something fails.
   * After `Unreachable` the next call for this daemon, by any client, carries on from this one, and so undoes no reply, unless you call `clearReply` first.
   * A later `setReply` ends it with an `ApiError`. A reply of over 1,024 bytes declines its query, with a warning.
   */
  async answer(answerer: types.Answerer, { signal }: types.Cancellable = {}): Promise<never> {
    signal?.throwIfAborted();
    const term = this.#interrupted.resume() ?? (await this.#changeReply({ clear: true }, signal)).term;
    try {
      return await this.#daemon.run(signal, (call) => answerQueries(this.#daemon, call, term, answerer));
    } catch (error) {
      if (term && error instanceof Unreachable && !(error instanceof RolledBack) && !signal?.aborted) this.#interrupted.add(term);
      throw error;
    }
  }

  /** Keeps the node out of most rounds while you sync. After any expiry the setting becomes the opposite. */
  async setStandby(standby: boolean, { expiresInMs, signal }: types.Change = {}): Promise<void> {
    const change: api.SetStandbyRequestJson = { standby, expiresIn: messages.encodeDuration(expiresInMs) };
    await this.#daemon.change("SetStandby", this.#switches, change, signal);
  }

  /** Says whether others may sample the node. To leave, set it to false and answer for 30 s more. Never use it to sync. */
  async setServing(serving: boolean, { expiresInMs, signal }: types.Change = {}): Promise<void> {
    const change: api.SetServingRequestJson = { serving, expiresIn: messages.encodeDuration(expiresInMs) };
    await this.#daemon.change("SetServing", this.#switches, change, signal);
  }

  /**
   * Replaces the node's service port and key together, as at a fork. Peers may have the old pair for 30 s more.
   * A daemon that restarts goes by its settings again, so change those too.
   */
  async setService({ port, key, signal }: types.Service): Promise<void> {
    const serviceKey = typeof key === "string" ? key : Buffer.from(key).toString("hex");
    const change: api.SetServiceRequestJson = { servicePort: port, serviceKey };
    await this.#daemon.change("SetService", this.#settings, change, signal);
  }

  /** Ends all calls and streams. They, and later ones, fail with an `AbortError`. The daemon keeps running. */
  close(): void {
    this.#daemon.close();
  }

  #changeReply(change: api.SetReplyRequestJson, signal?: AbortSignal): Promise<api.SetReplyResponseJson> {
    return this.#daemon.change("SetReply", this.#reply, change, signal);
  }

  /** Makes a call that draws a round, which takes up to so long, and keeps count of those that are lost. */
  async #draw<Reply, Result>(
    call: Call,
    method: "Sample" | "Poll",
    message: { missed?: number },
    takesMs: number,
    decode: (reply: Reply, drawn: Moment) => [Result, types.Peer[]],
  ): Promise<Result> {
    const lost = this.#lost[method];
    const missed = (message.missed ?? 0) + lost;
    this.#lost[method] = 0;
    const drawn = new Stopwatch().drawn(0);
    let reply: Reply;
    let sent = 0;
    try {
      // A daemon that has not replied may have missed the report, and may have drawn one more.
      reply = await this.#daemon.exchange(call, method, () => ({ ...message, missed: missed + sent++ }), takesMs);
    } catch (error) {
      if (call.cancelled || !(error instanceof ApiError || error instanceof Refusal)) {
        this.#lost[method] += Math.max(missed | 0, 0) + Math.max(sent, 1); // bad input must not spoil later calls
      } else if (error instanceof ApiError) this.#lost[method] += lost;
      throw error;
    }
    const [result, peers] = decode(reply, drawn);
    if (drawn.isFresh(peers, takesMs + GRACE_MS)) return result;
    this.#lost[method]++;
    throw expired();
  }
}
