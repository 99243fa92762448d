# A host with four addresses shut every other out of the metrics port

Fixed. Found by a tester of the clients. It is what remained of [metrics-door-wedged](metrics-door-wedged.md). A liveness probe would have restarted a sound daemon.

## How it showed

One process keeps 900 connections to the metrics port open, from four addresses in turn. It sends nothing, and replaces each that is closed. Of 6 probes of `/healthz` from a fifth address none was answered within 3 s, in two runs of two, while the node served. With the same 900 from one address, all 6 were. Any host with IPv6 has that many addresses.

## Cause

Only an address that holds over half of the 32 places has a line of its own. The others' connections waited in the loop that accepts, until an idle one had had its 250 ms. So the door took 128 a second, and a probe waited behind the kernel's whole queue.

## Fix

Once a crowd [has lasted](slow-probes-cut-off.md), a connection to this port gives way after 10 ms, unless the server owes it a reply. An address's only connection keeps its 250 ms while no more than 16 addresses hold places.

## Test

`TestProbeIsAnsweredBesideStalledConnectionsOfSeveralAddresses` has 1,000 stalled connections from 3 to 1,000 addresses. Its probe took 7.8 s, and now takes under 0.7 s. `TestHasteSparesALoneConnectionAndOneThatAwaitsItsReply`.

## Cost

While over 16 addresses keep the port full, a scraper that is silent for 10 ms after it was let in can be hung up on. The door still takes only 2,240 connections a second in the long run, so a full queue of 4,096 delays a probe by about 2 s.
