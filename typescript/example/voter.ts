// Votes on a colour by Snowball, until it is stopped: node voter.js ADDRESS COLOUR
import { Client, Unreachable } from "peersample";
import { K, Snowball } from "./snowball.js";

const client = new Client(process.argv[2] ?? "");
const rule = new Snowball(process.argv[3] ?? "red");
for (; ; await new Promise((resolve) => setTimeout(resolve, 1000))) {
  try {
    for await (const { result } of client.polls({ count: K })) {
      // A refused poll has no votes, and so ends the streak.
      if (rule.record(result?.votes.map((vote) => vote.reply?.toString()) ?? [])) console.log("prefers", rule.preference);
      await client.setReply(rule.preference);
    }
  } catch (error) {
    if (!(error instanceof Unreachable)) throw error;
    rule.record([]); // the daemon is away: that too ends the streak
  }
}
