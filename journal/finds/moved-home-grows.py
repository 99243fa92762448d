"""A home moves to another machine, and then the network grows. Its older peers must go on sampling it.

--advertise gives the home its address. --first has the newcomers join while the home is down.
"""
import sys
sys.dont_write_bytecode = True
from lib.net import *

OLD, NEW, FLOOR = 10, option("new", 22), 8
older = Clients(network(OLD, FLOOR))
home = Home("11.250.0").forward()
node = Node(home.host, FLOOR, *["--advertise", home.address] * ("--advertise" in sys.argv))
must(lambda: older.count(home.address) > 100, 90, "the node is sampled")
time.sleep(10)
node.stop()
home.host.sh("ip addr del 192.168.1.2/24 dev eth0; ip addr add 192.168.1.3/24 dev eth0; ip route replace default via 192.168.1.1")
home.unforward().forward(to="192.168.1.3")
first = "--first" in sys.argv
if not first:
    node.start()
    time.sleep(30)
    say(f"sampled again 30 s + {older.see(home.ip + ':', 120)} s after the move")
newer = Clients(serving([public(f"11.{i}.0.2", FLOOR) for i in range(OLD + 1, OLD + NEW + 1)])[:6])
if first:
    node.start()


def watch() -> int:
    since = time.monotonic()
    time.sleep(30)
    flows = home.router.sh("conntrack -L 2>/dev/null").splitlines()
    called = sum(" src=192.168.1.3 " in f.split("dport=")[0] and f.split("dport=")[1].startswith("7946") for f in flows)
    say(f"(all, at the forwarded port): {[(c.count(home.ip + ':', since), c.count(home.address, since)) for c in (older, newer)]}, "
        f"{sum('=192.168.1.2 ' in f for f in flows)} old flows, {called} begun by the home" + node.lines())
    return older.count(home.ip + ":", since)


counts = [watch() for _ in range(7)]
home.router.sh("conntrack -D -r 192.168.1.2 >/dev/null 2>&1 || true; conntrack -D -s 192.168.1.2 >/dev/null 2>&1 || true")
say("the old flows are deleted")
for _ in range(7):
    watch()
verdict(0 in counts[3:], f"the older peers returned it so often in each 30 s: {counts}")
