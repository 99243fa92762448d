#!/usr/bin/env python3
"""A closed home, whose NAT filters by IP address and whose host has a firewall, probes just after some peers have stopped.

Eight such homes start together. None may be called reachable. In the control no peer stops.
"""
import sys
sys.dont_write_bytecode = True
from lib.net import *

peers = network(20, 12)
homes = [Home(f"11.{240 + i}.0") for i in range(8)]
for home in homes:
    home.router.nft("""table ip cone {
        set called { type ipv4_addr . inet_service; flags dynamic, timeout; timeout 120s; }
        chain note { type filter hook forward priority 0; oifname wan meta l4proto udp update @called { ip daddr . udp sport }; }
        chain inward { type nat hook prerouting priority -110; iifname wan ip saddr . udp dport @called dnat to 192.168.1.2; }
    }""")
    home.host.nft(f"""table inet firewall {{
        chain input {{ type filter hook input priority 0; policy drop; iifname lo accept; ct state established,related accept; udp dport {PORT} accept; }}
    }}""")
nodes = [Node(home.host, 12) for home in homes]
time.sleep(6)
if not CONTROL:
    for peer in peers[-5:]:
        peer.process.terminate()
fooled = set()
for _ in range(45):
    time.sleep(1)
    fooled |= {node for node in nodes if node.reachability().lower().removeprefix("reachability_") == "reachable"}
verdict(bool(fooled), f"{len(fooled)} of {len(nodes)} closed homes were called reachable")
