import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as yieldToIO } from "node:timers/promises";
import { type Answerer, Client, type Query } from "peersample";
import { Fake } from "./fake.js";

const scratch = Buffer.alloc(1);
const echo = ({ data }: Query) => scratch.subarray(0, data.copy(scratch));
const answerers: Record<string, Answerer> = {
  "at once": echo,
  "by a promise": async (query) => echo(query),
  "after other promises": async (query) => {
    for (let turn = 0; turn < 5; turn++) await Promise.resolve();
    return echo(query);
  },
  "after I/O": async (query) => echo(await yieldToIO(query)),
};

for (const [how, answerer] of Object.entries(answerers)) {
  test(`each query gets its own reply from an answerer that has one buffer, and replies ${how}`, async (t) => {
    const fake = await Fake.start(t);
    const answering = fake.client.answer(answerer);
    await (await fake.pipes.take()).serve({ revision: "1" });
    const pipe = await fake.pipes.take();
    const queries = [..."abcdefgh"].map((id) => ({ id, query: btoa(id) }));
    await pipe.serve({ queries });
    assert.deepEqual(await pipe.request(), { answers: queries.map(({ id, query }) => ({ id, reply: query })) });
    fake.client.close();
    await assert.rejects(answering, { name: "AbortError" });
  });
}

test("answers that wait are worked on side by side, and one that fails ends the call", async (t) => {
  const fake = await Fake.start(t);
  const waiting: ((error: Error) => void)[] = [];
  const answering = fake.client.answer(
    () => new Promise((_, reject) => waiting.push(reject) === 3 && waiting[0]?.(new Error("the first has failed"))),
  );
  await (await fake.pipes.take()).serve({ revision: "1" });
  await (await fake.pipes.take()).serve({ queries: [..."1234"].map((id) => ({ id })) });
  await assert.rejects(answering, /the first has failed/);
});

test("each take names the term of its own clear, so that any later reply ends it", async (t) => {
  const fake = await Fake.start(t);
  const answering = fake.client.answer(() => "");
  await (await fake.pipes.take()).serve({ revision: "1", term: "4611686018427387905" });
  const pipe = await fake.pipes.take();
  assert.equal((await pipe.serve({})).term, "4611686018427387905");
  assert.equal((await pipe.serve({ code: "failed_precondition", message: "reply_stands" }, true)).term, "4611686018427387905");
  await assert.rejects(answering, { code: "failed_precondition" });
});

test("a daemon that no longer knows terms has restarted", async (t) => {
  const fake = await Fake.start(t);
  const answering = fake.client.answer(() => "");
  await (await fake.pipes.take()).serve({ revision: "1", term: "7" });
  await (await fake.pipes.take()).serve({ code: "invalid_argument", message: 'unknown field "term"' }, true);
  await assert.rejects(answering, { name: "Unreachable" });
});

test("an answerer that has lost the daemon goes on with its term, and clears nothing until it has been told of its end", async (t) => {
  const fake = await Fake.start(t);
  let answering = fake.client.answer(() => "");
  await (await fake.pipes.take()).serve({ revision: "1", term: "7" });
  const takes = await fake.pipes.take();
  await takes.serve({ code: "unavailable", message: "the daemon is stopping" }, true);
  await assert.rejects(answering, { name: "Unreachable" });
  const ownReply = fake.client.setReply("new");
  const changes = await fake.pipes.take();
  await Promise.all([ownReply, changes.serve({ revision: "2" })]);
  answering = fake.client.answer(() => "");
  assert.equal((await takes.serve({ code: "failed_precondition", message: "reply_stands" }, true)).term, "7");
  await assert.rejects(answering, { code: "failed_precondition" });
  answering = fake.client.answer(() => "");
  assert.equal((await changes.request()).clear, true);
  fake.client.close();
  await assert.rejects(answering, { name: "AbortError" });
});

test("a new client carries on from an answerer that has lost the same daemon", async (t) => {
  const fake = await Fake.start(t);
  const lost = fake.client.answer(() => "");
  await (await fake.pipes.take()).serve({ revision: "1", term: "7" });
  await (await fake.pipes.take()).serve({ code: "unavailable", message: "the daemon is stopping" }, true);
  await assert.rejects(lost, { name: "Unreachable" });
  fake.client.close();
  const next = new Client(`unix://${fake.path}`);
  t.after(() => next.close());
  let answering = next.answer(() => "");
  assert.equal((await (await fake.pipes.take()).serve({ code: "failed_precondition", message: "reply_stands" }, true)).term, "7");
  await assert.rejects(answering, { code: "failed_precondition" });
  answering = next.answer(() => "");
  assert.equal((await (await fake.pipes.take()).request()).clear, true);
  next.close();
  await assert.rejects(answering, { name: "AbortError" });
});
