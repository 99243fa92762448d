"""Several processes reach the API's documented limits at once, at a real daemon among stand-ins. It must stay under 100 MiB, and then return to its base.

Run it from a checkout, with the folder lib of the finds about limits in PYTHONPATH. It measures the resident memory, and sets no cap.
"""
import base64
import json
import os
import socket
import subprocess
import threading
import time
from collections import Counter

from world import NO_MAP, World, finish, options

BOUND, SECONDS = 100, 60
args = options(__doc__, "names", "scrapers", prefixes=12000, only="")
world = World()
hosts, floor = world.hosts(args.prefixes), args.prefixes * 4 // 5
world.floor(floor)
world.group("all", hosts, names=["all"], delayMs=20, jitterMs=60, size=args.prefixes, vote="v" * 1024)
world.start(0, hosts[:3], "--min-prefixes", floor, "--metrics", "127.0.0.1:9946", *NO_MAP)
usual = world.user(0)
world.wait_serving([usual], 60)
time.sleep(10)
base, path = world.memory(0, "VmRSS"), str(world.state(0) / "api.sock")
LARGE = {"count": 1000, "query": base64.b64encode(bytes(1024)).decode()}


def pipe(method: str, request: dict, name: str, reads: bool, again: bool, outcomes: Counter[str]) -> None:
    """Keeps one pipe busy, and opens another when the daemon hangs up."""
    body = json.dumps(request).encode()
    while True:
        try:
            with socket.socket(socket.AF_UNIX) as s:
                s.connect(path)
                s.sendall(f"GET /peersample.v1.SamplerService/{method} HTTP/1.1\r\nHost: x\r\nPeersample-Client: {name}\r\n"
                          "Connection: upgrade\r\nUpgrade: pipe+json\r\n\r\n".encode())
                replies = s.makefile("rb")
                while replies.readline().strip():
                    pass
                s.sendall(b"\0" + len(body).to_bytes(4, "big") + body)
                if not reads:
                    time.sleep(SECONDS)
                while len(head := replies.read(5)) == 5:
                    reply = replies.read(int.from_bytes(head[1:], "big"))
                    outcomes[json.loads(reply)["message"][:34] if head[0] else "served"] += 1
                    if again:
                        time.sleep(0.25)
                        s.sendall(b"\0" + len(body).to_bytes(4, "big") + body)
                    elif head[0]:
                        break
        except (OSError, ValueError):
            outcomes["hung up"] += 1
        time.sleep(1)


LOADS = {
    "slow-polls": (60, "StreamPolls", {"poll": LARGE, "interval": "30s"}, True, False),
    "unread-rounds": (20, "StreamRounds", {"round": {"count": 1000}}, False, False),
    "large-polls": (16, "Poll", LARGE, True, True),
    "polls": (256, "Poll", LARGE | {"count": 20}, True, True),
    "votes": (8, "StreamVotes", {"poll": LARGE}, False, False),
    "takes": (48, "TakeQueries", {}, True, True),
    "large-rounds": (60, "Sample", {"count": 1000}, True, True),
}
wanted = lambda load: not args.control and (not args.only or load in args.only.split(","))
children = []
for load, (count, method, request, reads, again) in LOADS.items():
    if wanted(load) and (child := os.fork()) == 0:
        outcomes: Counter[str] = Counter()
        for n in range(count):
            threading.Thread(target=pipe, args=(method, request, f"{load}{n}", reads, again, outcomes), daemon=True).start()
            time.sleep(20 / count)
        time.sleep(SECONDS - 20)
        print(load, dict(outcomes), flush=True)
        # Each load that reads must be served in part, and the excess of polls be refused by name.
        refusals = {outcome.partition(":")[0] for outcome in outcomes} - {"served", "hung up"}
        clear = refusals <= {"overloaded", "too_many_polls", "expired"} and (refusals or method != "Poll")
        os._exit(0 if not reads or outcomes["served"] and clear else 1)
    elif wanted(load):
        children.append(child)
others = []
if wanted("names"):
    others.append(subprocess.Popen([world.folder / "names", path, "2500", "1000", "300", str(SECONDS)]))
    others.append(subprocess.Popen([world.folder / "names", path, "1000", "1000", "300", str(SECONDS)]))
if wanted("scrapers"):
    others.append(subprocess.Popen([world.folder / "scrapers", "http://127.0.0.1:9946/", "32", str(SECONDS)]))
began = time.time()
if wanted("queries"):
    world.ask("all", [0], 80)
unserved = sum(os.waitpid(child, 0)[1] != 0 for child in children)
for other in others:
    other.wait()
peak, served = world.memory(0), usual.served(began)
world.note(f"the peak was {peak:.0f} MiB, and a usual caller had {served:.0%} of its rounds")
time.sleep(150)
world.check()
after = world.memory(0, "VmRSS")
finish(peak > BOUND or after > base + 15 or unserved > 0 or served < 0.95, f"{unserved} loads were never served or not clearly refused; {base:.0f} MiB before, {peak:.0f} at the peak, and {after:.0f} after 150 s")
