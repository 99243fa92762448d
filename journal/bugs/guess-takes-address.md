# One challenge takes a node behind a router out of all samples

Open. Found by a tester of the core. It came with the fix of [one-rewritten-port](one-rewritten-port.md), and b4fec10 does not have it.

## How it showed

1. Start 16 public daemons with a floor of 12, and one more that listens on port 7946 behind a router whose outside port, in both directions, is 41000.
2. Wait until that one is sampled at port 41000.
3. From any address, with no cookie, send to port 41000 one Challenge whose target is the same IP address at port 7946. Repeat it every 90 s.

The node had about 115 of 1,888 samples in each 15 s. From 30 s after the packet it had none, to the end of the run 2 minutes later. `status` named port 7946, which is closed, as reachable. With the true port as the target it kept its share, and so did b4fec10 with the false one.

That breaks two promises: nobody can make a node announce or sign for a false address, and attackers can't keep an honest node out of samples.

## Cause

`presence.NoteChallenge` takes any Challenge that names the guess for proof that the router forwards it. But a packet does not say at which outside port it came in. The guess then becomes the candidate, although the voted address is open and the guess was never claimed, and `Owns` stops accepting the voted one.
