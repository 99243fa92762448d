import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { Unreachable } from "peersample";
import { Fake, peer } from "./fake.js";

const kinds = [
  { method: "rounds", limitMs: 1000, event: (ageMs = 0) => ({ round: { peers: [peer(ageMs)] } }) },
  { method: "polls", limitMs: 1700, event: (ageMs = 0) => ({ result: { votes: [{ peer: peer(ageMs), reply: "" }] } }) },
] as const;

for (const { method, limitMs, event } of kinds) {
  const faults: Record<string, (fake: Fake) => object> = {
    "a stall": (fake) => {
      fake.pass(limitMs + 1);
      return event();
    },
    "a freeze that only the date shows": (fake) => {
      fake.setDate(101);
      return event();
    },
    "a date that is set back": (fake) => {
      fake.setDate(-5000);
      return event();
    },
    "a peer with too little time left": () => event(29_750),
  };
  for (const [name, fault] of Object.entries(faults)) {
    test(`${method}: after ${name} the message is dropped and reported, and the stream is replaced`, async (t) => {
      const fake = await Fake.start(t);
      const stream = fake.client[method]({ count: 1, missed: 2 });
      let next = stream.next();
      const pipe = await fake.pipes.take();
      await pipe.request();
      fake.pass(5000 + limitMs);
      pipe.send({ elapsedMs: 5000, ...event() });
      assert.equal((await next).value?.refusal, undefined);

      next = stream.next();
      assert.equal((await pipe.frames.take()).length, 0);
      pipe.send({ elapsedMs: 5000 + limitMs, ...fault(fake) });
      assert.equal((await next).value?.refusal?.reason, "expired");
      assert.deepEqual(await pipe.frames.take(), Buffer.alloc(34));
      await pipe.closed;

      next = stream.next();
      const request = await (await fake.pipes.take()).serve({ elapsedMs: 0, ...event() });
      assert.equal((request.round ?? request.poll).missed, 0);
      assert.equal((await next).value?.refusal, undefined);
    });
  }

  test(`${method}: a daemon whose clock runs fast makes no message look younger`, async (t) => {
    const fake = await Fake.start(t);
    const stream = fake.client[method]({ count: 1 });
    const first = stream.next();
    const pipe = await fake.pipes.take();
    await Promise.all([first, pipe.serve({ elapsedMs: 9000, ...event() })]);
    const second = stream.next();
    fake.pass(limitMs + 251);
    pipe.send({ elapsedMs: 9250, ...event() });
    assert.equal((await second).value?.refusal?.reason, "expired");
  });

  test(`${method}: break hangs up, and has asked for nothing more`, async (t) => {
    const fake = await Fake.start(t);
    const served = fake.pipes.take().then(async (pipe) => {
      await pipe.serve({ elapsedMs: 0, refusal: { message: "catching_up: wait" } });
      await pipe.closed;
      return pipe.frames.items;
    });
    for await (const { refusal } of fake.client[method]({ count: 1 })) {
      assert.equal(refusal?.reason, "catching_up");
      break;
    }
    assert.deepEqual(await served, [Buffer.alloc(1)]); // which says that it has dropped nothing
  });

  test(`${method}: a daemon that dies, or that states no times, ends the stream`, async (t) => {
    const fake = await Fake.start(t);
    const stream = fake.client[method]({ count: 1 });
    const first = stream.next();
    const pipe = await fake.pipes.take();
    await Promise.all([first, pipe.serve({ elapsedMs: 0, ...event() })]);
    pipe.socket.destroy();
    await assert.rejects(stream.next(), Unreachable);
    void fake.pipes.take().then((old) => old.serve(event()));
    await assert.rejects(fake.client[method]({ count: 1 }).next(), { code: "unimplemented", message: /upgrade/ });
  });
}

test("neighbours: a report that may be stale is passed over", async (t) => {
  const fake = await Fake.start(t);
  const stream = fake.client.neighbours({ count: 1 });
  const report = (ageMs: number) => `${JSON.stringify({ elapsedMs: 0, peers: [peer(ageMs)] })}\n`;
  const first = stream.next();
  let response = await fake.posts.take();
  response.write(report(1));
  assert.equal((await first).value?.peers[0]?.ageMs, 1);
  for (const fault of [() => fake.pass(1001), () => fake.setDate(101)]) {
    response.write(report(2));
    fault();
    const next = stream.next();
    await once(response, "close");
    response = await fake.posts.take();
    response.write(report(3));
    const { peers, refusal } = (await next).value ?? {};
    assert.deepEqual([peers?.[0]?.ageMs, refusal], [3, undefined]);
  }
  await Promise.all([stream.return(), once(response, "close")]);
});

test("neighbours: they come again with a refusal if the daemon is paused until one expires", async (t) => {
  const fake = await Fake.start(t);
  const stream = fake.client.neighbours({ count: 1 });
  const first = stream.next();
  const response = await fake.posts.take();
  response.write(`${JSON.stringify({ elapsedMs: 0, peers: [peer(29_740)] })}\n`);
  const { peers, refusal } = (await first).value ?? {};
  assert.equal(refusal, undefined);
  const lapsed = (await stream.next()).value;
  assert.deepEqual([lapsed?.peers, lapsed?.refusal?.reason], [peers, "expired"]);
  response.end('{"code":"unavailable","message":"the daemon is stopping"}\n');
  await assert.rejects(stream.next(), Unreachable);
});
