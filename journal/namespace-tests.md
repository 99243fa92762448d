# Tests on a real kernel

Every NAT test passed on the emulated network at a150881, while a node behind a real `masquerade random` was never sampled, though it was set up as `status` advised.
An emulator holds only the faults that its author thought of. `test/` runs the shipped program on nftables, real routes and miniupnpd.

## The rig

`ip netns add` leaves names and processes behind when a test is killed. Here a host is a locked thread that has unshared its network. Programs inherit the namespace and die with the thread.
No namespace has a link to the machine's own, so the addresses can look public, the daemons need no `--private`, and a search for a gateway reaches only ours.

The cases wait on real timers, so all run at once whatever the number of cores, and the cases of one subject share a network. Clients speak the documented JSON, and so fit both releases.

## Do they fail where they should?

With the daemon of a150881, given through `-daemon` and a wrapper that rewrote the two flags that it lacks:

| Case | a150881 |
|---|---|
| Advertised behind random source ports, or at another address than packets leave by | Not sampled by the first peer in 2 minutes |
| Advertised at a closed port, or at another's address | "reachable" after 2 minutes |
| A proxy hides the callers | "reachable"; no word of a proxy |
| Packets over 1,227 bytes vanish | "No seed answers yet" |
| IPv4 only, under the floor for both families | Told to wait for a split to heal |
| One family has no route, or no replies (3 cases), with no floor | Refusing at 30 s in 9 runs of 9 |
| The same with a floor of 11 | 1 of 3 refusing at 30 s |
| The log's reader leaves; SIGHUP | Killed |
| A forwarded port, and a new address (the control) | Passes |

A wrong guess: that the unrouted IPv6 address would fail under any settings. With a floor, a150881 often stopped waiting for its silent seed in time. The dead IPv4 route, added for symmetry, caught it either way.

With the core changed to announce whatever address a peer introduces, the case with another's address fails, by a counter at that host.

## A fault of the rig

After its router got a new address, a node stayed cut off in two runs of three, with 5 or 6 of 14 peers in reach. It looked like a fault in recovery. But the rig's internet still delivered packets for the old
address, the router forwarded them, and the node's own packets then matched those flows and left from the dead address. `conntrack` showed 14 such flows 8 s after the change, and none once the internet dropped
the old address, as a provider does. No limit was changed.
