import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer, Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { setImmediate as yieldToIO } from "node:timers/promises";
import { ApiError, Client, Refusal, Unreachable } from "peersample";
import { Fake } from "./fake.js";
import faults from "./faults.json" with { type: "json" };

/** A way to the daemon, whose fault begins in place of one of the daemon's writes. server/faults_test.go explains the table. */
class Link {
  readonly path: string;
  readonly #fates = new Map<Socket, string>();
  readonly #server = createServer((near) => this.#carry(near));
  on = false;

  constructor(
    t: TestContext,
    private readonly daemon: string,
    private readonly fault: (typeof faults)[number],
    private writesLeft: number,
  ) {
    this.path = `${daemon}2`;
    this.#server.listen(this.path);
    t.after(() => {
      this.#server.close();
      for (const near of this.#fates.keys()) near.destroy();
    });
  }

  begin(): void {
    this.on = true;
    for (const near of this.#fates.keys()) {
      this.#fates.set(near, this.fault.open);
      if (this.fault.open === "closed") near.destroy();
    }
    if (this.fault.new === "refused") this.#server.close();
  }

  /** What was held is lost here, which is no easier for the client. */
  async cure(): Promise<void> {
    this.on = false;
    if (this.fault.new === "refused") await once(this.#server.listen(this.path), "listening");
  }

  #carry(near: Socket): void {
    const far = connect(this.daemon).on("error", () => {});
    this.#fates.set(near, this.on ? this.fault.new : "");
    near.on("error", () => {}).on("close", () => far.destroy());
    near.on("data", (data) => {
      const fate = this.#fates.get(near);
      if (fate === "") far.write(data);
      else if (fate === "closed" || fate === "forgotten") near.destroy();
      else if (fate === "late")
        setInterval(() => near.destroy(), 8000); // the test moves these timers
      else if (Number(fate)) near.end(`HTTP/1.1 ${fate} Away\r\nContent-Length: 0\r\n\r\n`);
    });
    far.on("data", (data) => {
      if (this.writesLeft-- === 0) this.begin();
      if (this.#fates.get(near) === "") near.write(data);
    });
  }
}

/** Has the daemon answer each request at once, and send a heartbeat in each turn of the event loop. */
function serveAll(fake: Fake): void {
  fake.server.on("upgrade", async () => {
    const pipe = await fake.pipes.take();
    for (;;) {
      await pipe.frames.take();
      pipe.send({ revision: "1", elapsedMs: 0 });
    }
  });
  fake.server.on("request", async (_, response) => {
    response.write('{"heartbeat":true}\n{"elapsedMs":0}\n');
    while (await yieldToIO(!response.destroyed)) response.write('{"heartbeat":true}\n');
  });
}

async function read(events: AsyncIterable<unknown>, more: boolean): Promise<void> {
  for await (const _ of events) if (!more) return;
}

const count = 1;
let queries = 0;
const calls: Record<string, (client: Client, more: boolean) => Promise<unknown>> = {
  sample: (client) => client.sample({ count }),
  poll: (client) => client.poll({ count }),
  setReply: (client) => client.setReply(""),
  setStandby: (client) => client.setStandby(true),
  answer: (client, more) => (more ? client.answer(String) : client.clearReply()),
  rounds: (client, more) => read(client.rounds({ count }), more),
  polls: (client, more) => read(client.polls({ count, query: () => String(queries++) }), more),
  neighbours: (client, more) => read(client.neighbours({ count }), more),
};

/** Returns how many seconds pass until the work ends. They pass only in a fault that can be silent. */
async function secondsUntil(t: TestContext, work: Promise<unknown>, passing: () => boolean): Promise<number> {
  let seconds = 0;
  let ended = false;
  const outcome = Promise.allSettled([work]).then(() => (ended = true));
  while (!ended && seconds <= 15) {
    // Within one process, these turns carry all that can be carried, however busy the machine is.
    for (let turn = 0; turn < 10 && !ended; turn++) await Promise.race([outcome, yieldToIO()]);
    if (ended || !passing()) continue;
    t.mock.timers.tick(1000);
    seconds++;
  }
  if (ended) await work;
  return seconds;
}

for (const [name, call] of Object.entries(calls)) {
  for (const fault of faults) {
    test(`${name} ends when ${fault.name}, and works afterwards`, async (t) => {
      const fake = await Fake.start(t);
      serveAll(fake);
      t.mock.timers.enable({ apis: ["setInterval"] });
      // The fault begins after a call, or in place of one of the daemon's writes.
      for (const moment of [-1, 0, 1, 9]) {
        await t.test(String(moment), async (inner) => {
          const link = new Link(inner, fake.path, fault, moment);
          const client = new Client(`unix:${link.path}`);
          inner.after(() => client.close());
          const together = (work: () => Promise<unknown>) => Promise.all(Array.from({ length: 4 }, work));
          if (moment < 0) await together(() => call(client, false)).then(() => link.begin());
          const failing = together(() =>
            assert.rejects(async () => {
              for (;;) await call(client, true);
            }, Unreachable),
          );
          assert.ok((await secondsUntil(t, failing, () => link.on && fault.open !== "closed")) <= 15);
          await link.cure();
          await call(client, false);
        });
      }
    });
  }
}

test("waitReady outlasts a proxy's failures, and ends for a signal's reason of any class", async (t) => {
  const fake = await Fake.start(t);
  serveAll(fake);
  const link = new Link(t, fake.path, { name: "", open: "closed", new: "502" }, -1);
  link.begin();
  const client = new Client(`unix:${link.path}`);
  t.after(() => client.close());
  for (const reason of [new Refusal("cut_off", ""), new Unreachable(), new ApiError("", "")]) {
    const group = new AbortController();
    setTimeout(() => group.abort(reason), 20);
    await assert.rejects(client.waitReady({ signal: group.signal }), (error) => error === reason);
  }
  setTimeout(() => link.cure(), 50);
  await client.waitReady();
});

test("waitReady says that the socket is forbidden", async (t) => {
  const fake = await Fake.start(t);
  // The superuser may open any socket, so its refusal is played.
  t.mock.method(Socket.prototype, "connect", function (this: Socket) {
    Object.assign(this, { connecting: true });
    setImmediate(() => this.destroy(Object.assign(new Error("connect EACCES"), { code: "EACCES" })));
    return this;
  });
  await assert.rejects(fake.client.waitReady(), { name: "ApiError", code: "permission_denied" });
});

test("dead pipes that were kept cost one try together, and a round that is asked for again counts as missed", async (t) => {
  const fake = await Fake.start(t);
  const polls = Array.from({ length: 16 }, () => fake.client.poll({ count }));
  const pipes = [];
  for (const _ of polls) pipes.push(await fake.pipes.take());
  await Promise.all([...polls, ...pipes.map((pipe) => pipe.serve({}))]);
  for (const pipe of pipes) pipe.socket.on("data", () => pipe.socket.destroy());
  const [, request] = await Promise.all([fake.client.poll({ count }), fake.pipes.take().then((pipe) => pipe.serve({}))]);
  assert.equal(request.missed, 1);
});

test("an expiry of zero is none", async (t) => {
  const fake = await Fake.start(t);
  const change = fake.client.setStandby(true, { expiresInMs: 0 });
  assert.deepEqual(await (await fake.pipes.take()).serve({ revision: "1" }), { standby: true, ifRevision: "0" });
  await change;
});

test("a change that others keep overtaking ends", async (t) => {
  const fake = await Fake.start(t);
  const change = fake.client.setReply("a");
  const pipe = await fake.pipes.take();
  for (let tries = 1; tries <= 11; tries++) {
    await pipe.request();
    fake.pass(1000);
    pipe.send({ code: "aborted", stale: { revision: String(tries) } }, true);
  }
  await assert.rejects(change, { name: "ApiError", code: "aborted" });
});

test("a change that has waited for its turn sits the silence out once", async (t) => {
  const fake = await Fake.start(t);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const first = assert.rejects(fake.client.setReply("a"), Unreachable);
  await (await fake.pipes.take()).request();
  t.mock.timers.tick(1000);
  const second = assert.rejects(fake.client.setReply("b"), Unreachable);
  assert.ok((await secondsUntil(t, Promise.all([first, second]), () => true)) <= 12);
});
