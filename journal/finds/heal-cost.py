"""What a cut of half and its heal cost daemons of two builds, side by side among 12,000 stand-in prefixes.

Run it from a checkout. FINDS_LIB names the library of the finds about the gate, and --old the other program.
"""
import os
import shutil
import statistics
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["FINDS_LIB"])
import asmap
from world import World, confirmed_now, finish, options

args = options(__doc__, old="", each=6, size=12000, clouds=0)
w = World()
fields = {"names": ["near", "far"], "delayMs": 30, "jitterMs": 50}
sides = {name: w.hosts(args.size // 2) for name in ("near", "far")}
# A fifth of the prefixes have six hosts. With clouds, three tenths are at so many providers.
owners = {}
for name, firsts in sides.items():
    hosts = firsts + [host.replace(".0.1:", f".{subnet}.1:") for host in firsts[::5] for subnet in range(1, 6)]
    w.group(name, hosts, **fields)
    owners |= {host: 1 + i // 10 % args.clouds if args.clouds and i % 10 < 3 else 100 + len(owners) + i for i, host in enumerate(firsts)}
floor = args.size * 7 // 10 if args.clouds else args.size * 4 // 5
w.floor(floor)
flags = ["--min-prefixes", floor, *confirmed_now(), *(["--asmap", asmap.write(w.folder / "map", owners)] if args.clouds else [])]
program = w.folder / "peersample"
builds = {"old": args.old, "new": shutil.copy(program, w.folder / "new")}
nodes = range(2 * args.each)
for node in nodes:
    program.unlink()
    shutil.copy(builds["new" if node % 2 else "old"], program)
    w.start(node, sides["near"][:3], *flags)
users = [w.user(node) for node in nodes]
w.wait_serving(users, 60)
time.sleep(30)


def cpu(node: int) -> float:
    tasks = f"/proc/{w.daemons[node].pid}/task"
    return sum(int(open(f"{tasks}/{task}/schedstat").read().split()[0]) for task in os.listdir(tasks)) / 1e6


marks = [[cpu(node) for node in nodes]]
for up, seconds in (0, 45), (len(hosts), 30):
    w.up("far", up)
    heal = time.time()
    time.sleep(seconds)
    marks.append([cpu(node) for node in nodes])
w.check()
for build, name in enumerate(builds):
    own = nodes[build::2]
    for span, before, after in zip(("the cut", "30 s from the heal"), marks, marks[1:]):
        ms = sorted(round(after[node] - before[node]) for node in own)
        w.note(f"{name}, {span}: median {statistics.median(ms):.0f} ms of {ms}")
    w.note(name, "served after", sorted(round(next((c.at for c in users[node].between(heal) if not c.refusal), heal + 99) - heal, 1) for node in own))
finish(False, "")
