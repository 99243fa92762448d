#!/usr/bin/env python3
"""The peers' firewalls let UDP out only from the node's port. One home forwards that port late, and must be sampled by all.

Another forwards nothing, and a third stops forwarding 17946. Neither may then be called reachable.
"""
import sys
sys.dont_write_bytecode = True
from lib.net import *

WORLD.nft("table ip peers { chain output { type filter hook output priority 0; ip saddr 11.0.0.0/8 udp sport != 7946 drop; }; }")
clients = [Clients([peer]) for peer in network(20, 16)]
opened, closed, closing = Home("11.250.0"), Home("11.251.0"), Home("11.252.0").forward(17946, "192.168.1.2:7946")
nodes = [Node(opened.host, 16), Node(closed.host, 16), Node(closing.host, 16, "--advertise", f"{closing.ip}:17946")]
time.sleep(20)
opened.forward()
took = wait(lambda: all(c.count(opened.address) for c in clients), 120)
say("".join(node.lines("Address") for node in nodes))
closing.unforward()
time.sleep(150)
fooled = wait(lambda: any(", others can reach it" in node.lines("Address") for node in nodes[1:]), 30) is not None
say("".join(node.lines("Address") for node in nodes))
verdict(took is None or fooled, f"the open home was sampled by all after {took} s; a closed one is called reachable: {fooled}")
