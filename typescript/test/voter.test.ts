import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Fake } from "./fake.js";

test("the example's voter has at most 15 lines of glue", () => {
  const lines = readFileSync("example/voter.ts", "utf8").split("\n");
  assert.ok(lines.filter((line) => !/^\s*(\/\/|$)/.test(line)).length <= 15);
});

test("it votes even while it is refused, and comes back after the daemon has died", async (t) => {
  const fake = await Fake.start(t);
  const voter = spawn(process.execPath, ["out/example/voter.js", `unix:${fake.path}`, "red"]);
  t.after(() => voter.kill());
  const polls = await fake.pipes.take();
  await polls.serve({ elapsedMs: 0, refusal: { message: "catching_up: wait" } });
  assert.equal((await (await fake.pipes.take()).serve({ revision: "1" })).reply, btoa("red"));
  polls.socket.destroy();
  assert.equal((await fake.pipes.take()).method, "StreamPolls");
});
