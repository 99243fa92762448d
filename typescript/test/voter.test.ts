import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

test("the example's voter has at most 15 lines of glue", () => {
  const lines = readFileSync("example/voter.ts", "utf8").split("\n");
  assert.ok(lines.filter((line) => !/^\s*(\/\/|$)/.test(line)).length <= 15);
});
