import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as yieldToIO } from "node:timers/promises";
import { ApiError, Client, Refusal, Unreachable } from "peersample";
import { Fake, frame, peer } from "./fake.js";

test("a refusal, a rejected call and a daemon that is stopping each have their type", async (t) => {
  const fake = await Fake.start(t);
  const refusal = { reason: "REFUSAL_REASON_CUT_OFF", message: "cut_off: few", have: 3, need: 8, pace: 40 };
  const cases = [
    [{ code: "unavailable", refusal }, Refusal, { reason: "cut_off", have: 3, need: 8, pace: 40 }],
    [{ code: "unavailable", refusal: { message: "novel: it is new" } }, Refusal, { reason: "other" }],
    [{ code: "unavailable", message: "expired: old" }, Refusal, { reason: "expired" }],
    [{ code: "resource_exhausted", message: "overloaded: busy" }, Refusal, { reason: "overloaded" }],
    [{ code: "invalid_argument", message: "no" }, ApiError, { code: "invalid_argument" }],
    [{ code: "unavailable", message: "the daemon is stopping" }, Unreachable, { name: "Unreachable" }],
  ] as const;
  void fake.pipes.take().then(async (pipe) => {
    for (const [failure] of cases) await pipe.serve(failure, true);
  });
  for (const [, type, fields] of cases) {
    const call = fake.client.poll({ count: 1 });
    await assert.rejects(call, type);
    await assert.rejects(call, fields);
  }
});

test("waitReady asks again after a refusal and a hang-up, and ends when it is cancelled", async (t) => {
  const fake = await Fake.start(t);
  const ready = fake.client.waitReady();
  const pipe = await fake.pipes.take();
  assert.equal(pipe.method, "WaitReady");
  await pipe.serve({ code: "unavailable", refusal: { message: "catching_up" } }, true);
  await pipe.serve({ code: "unavailable", message: "the daemon is stopping" }, true);
  await pipe.serve({});
  await ready;
  await assert.rejects(fake.client.waitReady({ signal: AbortSignal.timeout(20) }), { name: "TimeoutError" });
});

test("without a daemon every method fails as unreachable", async (t) => {
  const { client, server } = await Fake.start(t);
  server.close();
  const count = 1;
  await assert.rejects(client.sample({ count }), Unreachable);
  await assert.rejects(client.poll({ count }), Unreachable);
  await assert.rejects(client.setReply("a"), Unreachable);
  await assert.rejects(client.answer(String), Unreachable);
  for (const stream of [client.rounds({ count }), client.polls({ count }), client.neighbours({ count })]) {
    await assert.rejects(stream.next(), Unreachable);
  }
});

test("a silent daemon is unreachable after 10 s", async (t) => {
  const fake = await Fake.start(t);
  t.mock.timers.enable({ apis: ["setInterval"] });
  let failure: unknown;
  fake.client.sample({ count: 1 }).catch((error) => {
    failure = error;
  });
  const pipe = await fake.pipes.take();
  await pipe.request();
  t.mock.timers.tick(9500);
  await yieldToIO();
  assert.equal(failure, undefined);
  t.mock.timers.tick(500);
  await pipe.closed;
  assert.ok((failure as unknown) instanceof Unreachable);
});

test("a malformed address is rejected at once", () => {
  for (const address of ["", "api.sock", "unix:", "tcp:host", "tcp::1", "tcp:host:0", "tcp:host:65536", "tcp:::1:80"]) {
    assert.throws(() => new Client(address), /unix:PATH or tcp:HOST:PORT/, address);
  }
  for (const address of ["unix:a", "unix:///a", "tcp:[::1]:80", "tcp://host:80"]) new Client(address);
});

test("a reply may come byte by byte, and an empty vote is not a missing one", async (t) => {
  const fake = await Fake.start(t);
  const call = fake.client.poll({ count: 2 });
  const pipe = await fake.pipes.take();
  await pipe.request();
  const votes = [
    { peer: peer(), reply: "" },
    { peer: peer(), error: "declined" },
  ];
  for (const byte of frame({ votes, agreed: "" })) {
    pipe.socket.write(Buffer.of(byte));
    await yieldToIO();
  }
  const result = await call;
  assert.deepEqual(
    result.votes.map((vote) => vote.error ?? vote.reply),
    [Buffer.alloc(0), "declined"],
  );
  assert.deepEqual(result.agreed, Buffer.alloc(0));
});

test("a result that may be stale is refused, and reported as missed", async (t) => {
  const fake = await Fake.start(t);
  const first = fake.client.poll({ count: 1 });
  const pipe = await fake.pipes.take();
  await pipe.request();
  fake.pass(1700);
  pipe.send({ votes: [{ peer: peer(1000), reply: "" }] });
  assert.equal((await first).votes[0]?.peer.expiresAt.getTime(), Date.now() - 1700 + 29_000);
  let missed = 0;
  for (const [fault, ageMs] of [
    [() => fake.pass(1701), 0],
    [() => fake.setDate(200), 0],
    [() => fake.setDate(-3600_000), 0],
    [() => fake.pass(800), 29_000],
  ] as const) {
    const call = fake.client.poll({ count: 1 });
    assert.equal((await pipe.request()).missed, missed);
    fault();
    pipe.send({ votes: [{ peer: peer(ageMs), reply: "" }] });
    await assert.rejects(call, { name: "Refusal", reason: "expired" });
    missed = 1;
  }
});

test("a call that is given up hangs up, and is reported as open and then as missed", async (t) => {
  const fake = await Fake.start(t);
  const giveUp = new AbortController();
  const abandoned = fake.client.poll({ count: 1, signal: giveUp.signal });
  const old = await fake.pipes.take();
  const beside = fake.client.poll({ count: 1 });
  const pipe = await fake.pipes.take();
  assert.equal((await pipe.serve({})).open, 1);
  await beside;
  giveUp.abort();
  await assert.rejects(abandoned, { name: "AbortError" });
  await old.closed;
  const [, request] = await Promise.all([fake.client.poll({ count: 1 }), pipe.serve({})]);
  assert.deepEqual([request.missed, request.open], [1, 0]);
});

test("changes keep their order, and learn the revision from the daemon", async (t) => {
  const fake = await Fake.start(t);
  const changes = Promise.all([fake.client.setReply("a"), fake.client.setReply("b", { expiresInMs: 1500 })]);
  const pipe = await fake.pipes.take();
  assert.deepEqual(await pipe.serve({ code: "aborted", stale: { revision: "18446744073709551614" } }, true), {
    reply: "YQ==",
    ifRevision: "0",
  });
  assert.deepEqual(await pipe.serve({ revision: "7" }), { reply: "YQ==", ifRevision: "18446744073709551614" });
  assert.deepEqual(await pipe.serve({ revision: "8" }), { reply: "Yg==", expiresIn: "1.500000000s", ifRevision: "7" });
  await changes;
});

test("a call is sent again if the daemon hangs up, but not for ever", async (t) => {
  const fake = await Fake.start(t);
  const call = fake.client.sample({ count: 1 });
  (await fake.pipes.take()).socket.destroy();
  const pipe = await fake.pipes.take();
  await pipe.serve({ peers: [peer()] });
  assert.equal((await call).peers.length, 1);
  pipe.socket.destroy();
  fake.server.on("upgrade", (_, socket) => socket.destroy());
  await assert.rejects(fake.client.sample({ count: 1 }), Unreachable);
});

test("an answerer may decline, and a reply that is too long does", async (t) => {
  const fake = await Fake.start(t);
  const warn = t.mock.method(process, "emitWarning", () => {});
  const answering = fake.client.answer(async ({ data }) => (data.length > 0 ? "é".repeat(Number(data)) : undefined));
  assert.equal((await (await fake.pipes.take()).serve({ revision: "1" })).clear, true);
  const pipe = await fake.pipes.take();
  await pipe.serve({ queries: ["1", "", "513", "514"].map((query, id) => ({ id: String(id), query: btoa(query) })) });
  const { answers } = await pipe.request();
  assert.deepEqual(answers, [{ id: "0", reply: "w6k=" }, ...["1", "2", "3"].map((id) => ({ id, decline: true }))]);
  assert.equal(warn.mock.callCount(), 1);
  fake.client.close();
  await assert.rejects(answering, { name: "AbortError" });
  await pipe.closed;
  await assert.rejects(fake.client.sample({ count: 1 }), { name: "AbortError" });
});
