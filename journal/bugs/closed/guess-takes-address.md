# One challenge takes an open node out of the samples

Fixed. Found by a tester of the core, in the fix of [one-rewritten-port](one-rewritten-port.md). No release had it. The rule below has since given way to that of [stranger-picks-port](stranger-picks-port.md), and the test still holds.

## How it showed

1. Start 16 public daemons with a floor of 12, and one more that listens on port 7946 behind a router whose outside port, in both directions, is 41000.
2. Wait until that one is sampled at port 41000.
3. From any address, with no cookie, send to port 41000 one Challenge whose target is the same IP address at port 7946. Repeat it every 90 s.

The node had about 115 of 1,888 samples in each 15 s. From 30 s after the packet it had none, to the end of the run 2 minutes later. `status` named port 7946, which is closed, as reachable. With the true port as the target it kept its share, and so did b4fec10 with the false one.

That breaks two promises: nobody can make a node announce or sign for a false address, and attackers can't keep an honest node out of samples.

## Cause

The node signed for its guess at all times, and took any challenge of it as proof that the guess works.

## Fix

It owns the guess only while no peer challenges the voted address, and goes on answering at the voted one after a move.

## Test

`TestAChallengeOfTheGuessDoesNotTakeAnOpenAddress`.

## Cost

A peer that such a node calls before anybody has sampled it can still make it move, for as long as that peer keeps challenging. A packet does not say at which outside port it came in. `advertise` ends all guessing.

## What did not work

Owning the guess only while the voted address has had no stranger. Strangers who come in at the guess open that door too, so a port that worked was given up.
