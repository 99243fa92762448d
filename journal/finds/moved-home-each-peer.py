#!/usr/bin/env python3
"""A home behind random ports is moved. How many of 20 older peers return it, and how many old flows are left?

With --gone the node stays down, which shows what its peers alone do to those flows.
"""
import sys
sys.dont_write_bytecode = True
from lib.net import *

clients = [Clients([peer]) for peer in network(20, 16)]
home = Home("11.250.0", "masquerade fully-random").forward()
node = Node(home.host, 16)
must(lambda: all(c.count(home.address) for c in clients), 120, "the node is sampled")
time.sleep(30)
node.stop()
home.host.sh("ip addr del 192.168.1.2/24 dev eth0; ip addr add 192.168.1.3/24 dev eth0; ip route replace default via 192.168.1.1")
home.unforward().forward(to="192.168.1.3")
time.sleep(30)
if "--gone" not in sys.argv:
    node.start()
for seconds in range(30, 481, 30):
    since = time.monotonic()
    time.sleep(30)
    old = home.router.sh("conntrack -L 2>/dev/null | grep -c 'dport=7946 .*src=192.168.1.2 ' || true").strip()
    returning = sum(c.count(home.address, since) > 0 for c in clients)
    say(f"after {seconds} s: {returning} peers return it, {old} old flows, {node.reachability()}")
verdict(returning < 20, f"{returning} of 20 peers return it")
