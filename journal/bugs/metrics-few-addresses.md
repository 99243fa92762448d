# A host with four addresses shuts every other out of the metrics port

Open. Found by a tester of the clients. It is what remains of [metrics-door-wedged](metrics-door-wedged.md). A liveness probe would restart a sound daemon.

## How it showed

One process keeps 900 connections to the metrics port open, from four addresses in turn. It sends nothing, and replaces each that is closed. Of 6 probes of `/healthz` from a fifth address none was answered within 3 s, in two runs of two, while the node served. With the same 900 from one address, all 6 were. Any host with IPv6 has that many addresses.

## Cause

`door.open` in server/door.go gives a line of its own only to an address that holds over half of the 32 places. The others' connections wait in the loop that accepts, until an idle one has had its 250 ms. So the door takes 128 a second, and a probe waits behind the kernel's whole queue.

On this port a connection that has sent no request could give way at once. That was not tried.
