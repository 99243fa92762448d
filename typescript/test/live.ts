// test/contract runs these among its eleven nodes, with the addresses of two daemons: node live.js ADDRESS OTHER
// Eight peers of the first vote blue, but one of those replies to the query "time" with the date in milliseconds.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Client, type PollResult } from "peersample";

const [address = "", other = ""] = process.argv.slice(2);
const count = 10;
const trueDate = Date.now;
const stall = (ms: number) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
const replies = (result?: PollResult) => result?.votes.map((vote) => String(vote.reply)) ?? [];

// These take seconds, so they begin beside the first tests.
await new Client(other).setService({ port: 7000, key: new Uint8Array([0xca, 0xfe]) });
const voter = spawn(process.execPath, [fileURLToPath(import.meta.resolve("../example/voter.js")), address, "red"]);
process.on("exit", () => voter.kill());
const voterSaid = Promise.race([once(voter.stdout, "data"), once(voter, "exit")]);
for await (const _ of new Client(address).neighbours({ count: 4 })) break;

test("no old poll is handed over after a stall, or a freeze that only the date shows", async (t) => {
  const steady = performance.now.bind(performance);
  let frozenMs = 0;
  t.mock.method(performance, "now", () => steady() - frozenMs);
  const freeze = () => {
    stall(2000);
    frozenMs += 2000;
  };
  // A timer stalls the process while a result is on its way.
  const faults = [() => stall(2000), () => setTimeout(stall, 0, 5000), () => setTimeout(freeze, 0), () => {}];
  let results = 0;
  let refusals = 0;
  for await (const { result, refusal } of new Client(address).polls({ count, query: "time" })) {
    if (refusal) refusals++;
    const voted = replies(result).map(Number).find(Boolean);
    if (voted === undefined) continue;
    assert.ok(trueDate() - voted <= 1700, `a vote is ${trueDate() - voted} ms old`);
    if (++results % 3 === 0) faults.shift()?.();
    if (faults.length === 0) break;
  }
  assert.ok(refusals >= 2, "the stalls have caught no result on its way");
});

test("a round that has waited through a stall is refused, and the stream goes on", async () => {
  const stream = new Client(address).rounds({ count });
  assert.equal((await stream.next()).value?.round?.peers.length, count);
  setTimeout(stall, 0, 1500);
  assert.equal((await stream.next()).value?.refusal?.reason, "expired");
  assert.equal((await stream.next()).value?.round?.peers.length, count);
  await stream.return();
});

test("break hangs up, so a process may open more streams than it may have at once", async () => {
  const client = new Client(address);
  for (let i = 0; i < 70; i++) {
    for (const stream of [client.rounds({ count }), client.polls({ count: 1, timeoutMs: 10 }), client.neighbours({ count })]) {
      for await (const _ of stream) break;
    }
  }
  assert.deepEqual(
    process.getActiveResourcesInfo().filter((kind) => kind === "Timeout"),
    [],
  );
});

test("a stream yields its refusals, and throws at a bad request", async () => {
  const client = new Client(address);
  for (const method of ["rounds", "polls"] as const) {
    for await (const { refusal } of client[method]({ count: 20, minDistinct: 20 })) {
      assert.deepEqual([refusal?.reason, refusal?.have, refusal?.need], ["too_few_peers", count, 20]);
      break;
    }
  }
  for (const method of ["rounds", "polls", "neighbours"] as const) {
    await assert.rejects(client[method]({ count: 0 }).next(), { name: "ApiError", code: "invalid_argument" });
  }
});

test("the example's voter turns blue", async () => {
  const said = await voterSaid;
  voter.kill();
  assert.equal(String(said), "prefers blue\n");
});

test("the neighbours' slots fill", async () => {
  for await (const { peers, refusal } of new Client(address).neighbours({ count: 4 })) {
    if (peers.length < 4) continue;
    assert.ok(!refusal && peers.every((peer) => peer.serviceAddress && peer.expiresAt > new Date()));
    break;
  }
});

test("another node gets the answers to a changing query, until a reply is set", async () => {
  const answering = new Client(address).answer(({ data }) => `${data}!`);
  const ended = assert.rejects(answering, { name: "ApiError", code: "failed_precondition" });
  let height = 0;
  for await (const { result } of new Client(other).polls({ count, query: () => `at ${height}` })) {
    if (replies(result).includes(`at ${height}!`)) {
      assert.equal(String(result?.query), `at ${height}`);
      if (++height === 2) break;
    }
  }
  await new Client(address).setReply("set");
  assert.ok(replies(await new Client(other).poll({ count })).includes("set"));
  await ended;
});

test("two clients can change the switches by turns", async () => {
  for (const client of [new Client(address), new Client(address)]) {
    await client.setStandby(false);
    await client.setServing(true);
    await assert.rejects(client.setStandby(false, { expiresInMs: -1 }), { code: "invalid_argument" });
  }
});

test("a new service port and key reach another node together", async () => {
  const client = new Client(other);
  await assert.rejects(client.setService({ port: 1, key: "no hex" }), { code: "invalid_argument" });
  await client.setService({ port: 7000, key: "cafe" });
  for await (const { round } of new Client(address).rounds({ count })) {
    const peer = round?.peers.find((p) => p.serviceKey === "cafe" || p.serviceAddress?.endsWith(":7000"));
    if (!peer) continue;
    assert.deepEqual([peer.serviceKey, peer.serviceAddress?.split(":")[1]], ["cafe", "7000"]);
    break;
  }
});
