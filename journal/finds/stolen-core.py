"""Steals the core of one host among sound peers, and prints what its nodes did in each second.

usage: stolen-core.py PEERSAMPLE_LAB NEW_DIR CORE STOLEN_CORE AT:SECONDS:THIEVES...

The host's 120 nodes are in 4 of 93 prefixes. The other nodes, the attackers and the clients run on CORE.
Each thief spins in a process session of its own, which needs a kernel that shares a core out by those.
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

VICTIMS, FIRST_BYTE = 120, 61

program, out, core, stolen_core = (
    sys.argv[1],
    Path(sys.argv[2]),
    int(sys.argv[3]),
    int(sys.argv[4]),
)
spells = [tuple(map(int, spell.split(":"))) for spell in sys.argv[5:]]
out.mkdir()
(out / "layout.txt").write_text(
    "".join(f"honest 62.{i}.1.1:7946\n" for i in range(80))
    + "".join(f"honest {FIRST_BYTE}.{i % 4}.{i}.1:7946\n" for i in range(VICTIMS))
    + "".join(f"attacker 63.{i}.0.0/16 90\n" for i in range(9))
)
tessellate = (
    Path(__file__).parents[2] / "lab/scenario/builtin/tessellate.toml"
).read_text()
attack = tessellate[tessellate.index("[attack]") : tessellate.index("[[fault]]")]
(out / "calm.toml").write_text(
    f'layout = "layout.txt"\nchurn = 0\nduration = "{spells[-1][0] + 60}s"\n{attack}'
)

os.sched_setaffinity(0, {core})
began = time.monotonic()
command = [
    program,
    "run",
    str(out / "calm.toml"),
    "--seed=650402",
    "--trace",
    f"--out={out}",
    f"--state={out}/state",
]
lab = subprocess.Popen(command, start_new_session=True)
os.sched_setaffinity(0, {stolen_core})
victims: set[int] = set()
while len(victims) < VICTIMS and lab.poll() is None:
    time.sleep(0.5)
    for children in Path(f"/proc/{lab.pid}/task").glob("*/children"):
        for pid in set(map(int, children.read_text().split())) - victims:
            spec = Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").split("\0")[-1]
            if (
                '"Stations"' in spec
                and json.loads(spec)["Node"]["Stations"][0]["Addr"]["Lo"] >> 24 & 255
                == FIRST_BYTE
            ):
                victims.add(pid)
                subprocess.run(
                    ["taskset", "-acp", str(stolen_core), str(pid)],
                    check=True,
                    capture_output=True,
                )

for at, length, thieves in spells:
    time.sleep(max(0, began + at - time.monotonic()))
    before = sum(os.times()[2:4])
    spin = ["timeout", str(length), "sh", "-c", "while :; do :; done"]
    for thief in [
        subprocess.Popen(spin, start_new_session=True) for _ in range(thieves)
    ]:
        thief.wait()
    print(
        f"from {at} s, {(sum(os.times()[2:4]) - before) / length:.0%} was stolen",
        flush=True,
    )
lab.wait()

counts: Counter[tuple[str, int]] = Counter()
with (out / "trace-host0000.jsonl").open() as trace:
    for line in trace:
        if f'"node":"{FIRST_BYTE}.' in line:
            event = json.loads(line)
            counts[event["event"], int(event["t"])] += 1
for at, length, _ in spells:
    print(f"the {length} s from {at} s, by the second from 2 s before:")
    for kind in "round", "refusal", "handshake":
        print(
            f"  {kind}s:", *(counts[kind, t] for t in range(at - 2, at + length + 20))
        )
