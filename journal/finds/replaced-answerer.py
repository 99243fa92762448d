"""An answerer that a confirmed reply has replaced must end, though its daemon restarts or it makes a new client for each try. Any other must go on.

Run it from a checkout, with the folder of the finds about clients in PYTHONPATH. DAEMON may name another release's program for the voter.
"""
import base64
import collections
import hashlib
import os
import signal
import subprocess
import sys
import time

from lib.case import WORK, Program, enter, join, need, network, script, verdict, wait

GO = """package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

func main() {
	c, _ := client.New(os.Args[1])
	for !errors.Is(peersample.AnswerQueries(context.Background(), c, func(peersample.Query) ([]byte, bool) { return []byte(os.Args[2]), true }), peersample.ErrReplyStands) {
		if time.Sleep(time.Second); len(os.Args) > 3 {
			c.Close()
			c, _ = client.New(os.Args[1])
		}
	}
}
"""
TYPESCRIPT = """for (let c = client; ; ) {
  const error = await c.answer(() => "old").catch((error) => error);
  if (!(error instanceof Unreachable)) process.exit(0);
  await sleep(1000);
  if (args.length) { c.close(); c = new Client(process.argv[2]); }
}"""

enter(typescript=True)
(WORK / "loop.go").write_text(GO)
subprocess.run(["go", "build", "-o", WORK / "loop", WORK / "loop.go"], check=True)
SIZE = 12
voter, caller = network(size=SIZE), join(201, SIZE)
voter.command[0] = os.environ.get("DAEMON", voter.command[0])
OLD = {b"old", hashlib.sha256(b"").digest()}
STARTS = {
    "Go": lambda: Program(WORK / "loop", voter.api, "old"),
    "Go, new clients": lambda: Program(WORK / "loop", voter.api, "old", "new"),
    "TypeScript": lambda: script(TYPESCRIPT, voter.api),
    "TypeScript, new clients": lambda: script(TYPESCRIPT, voter.api, "new"),
    "Python": lambda: Program("sh", "-c", f"exec {sys.executable} -B examples/python/answer.py {voter.api} 2>/dev/null"),
}


def vote() -> str:
    votes = caller.call("Poll", {"count": 20}).get("votes", [])
    reply = next((base64.b64decode(v.get("reply", "")) for v in votes if v["peer"]["address"] == voter.address), b"")
    return "old" if reply in OLD else reply.decode()


def restart(away: float = 0) -> None:
    voter.stop()
    time.sleep(away)
    voter.start()
    need(wait(lambda: "code" not in voter.call("Status"), 30), "the daemon does not start")


restart()
wrong = []
for name, start in STARTS.items():
    old = start()
    need(wait(lambda: vote() == "old", 90), "the voter is not polled")
    restart(2)
    if not wait(lambda: vote() == "old", 60):
        wrong.append(f"{name} stopped at a plain restart")
    # It is paused between two tries, and so hears of nothing.
    voter.stop()
    time.sleep(0.5)
    old.process.send_signal(signal.SIGSTOP)
    restart()
    need("code" not in voter.change("SetReply", {"reply": "YnJpZGdl", "expiresIn": "60s"}), "the reply is refused")
    if "new clients" not in name:
        restart()
    new = Program(WORK / "loop", voter.api, "new")
    need(wait(lambda: vote() == "new", 90), "the successor gives no vote")
    old.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    votes: collections.Counter[str] = collections.Counter()
    for _ in range(30):
        votes[vote()] += 1
        time.sleep(0.2)
    ended = old.process.poll() is not None
    print(f"{name}: {'ended' if ended else 'runs on'}, and gave {votes['old']} of {votes['old'] + votes['new']} votes", flush=True)
    if votes["old"] or not ended:
        wrong.append(name)
    for program in old, new:
        program.process.kill()
verdict(wrong, "; ".join(wrong) or "each replaced answerer has ended, and no other")
