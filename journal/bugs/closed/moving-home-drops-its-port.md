# A home that moves to its forwarded port is lost to its peers, and loses votes after a restart

Fixed; no release had it. Found by a tester of the core, in the fix of [stranger-picks-port](stranger-picks-port.md).

## How it showed

The router forwards 7946, and gives the home's packets one other port.

- In a network of 12 with six such homes, all served after 49 s, and then refused again for 12 s, with no fault.
- From about 8 s after each restart, such a home dropped every query for 3 to 8 s: 142 and 462 votes.

## Cause

The node signed and voted at one port at a time, while its peers know it at the other for a while. It starts at the port that peers see, and moves once its guess has passed. From that moment it ignored challenges at the only port that they knew. And between its first vote and the move it ignored queries at the forwarded port, where they held seats from its last run.

## Fix

It signs for the old port for 30 s after a move. The vote has shown that this address is its own.

In its first 30 s it votes at its guess whether or not that has passed, as it does at any address before its first vote. A vote counts only with a caller that has verified the same key at that address, so this gives nobody a seat.

On daemons the last refusal of that launch came after 45 and 47 s, and none of 11,000 votes was lost in three restarts.

## Tests

`TestHomesThatMoveToTheirForwardedPortsStopNobody`, which also demands that the old port leaves the samples, and `TestAHomeVotesAtItsGuessWhileSeatsOfItsLastRunLast`.

## Cost

For those 30 s a peer can return the home at either port.

## What did not work

Voting at the guess for as long as the node runs. A tester of the fix got signed votes for a neighbour's port from it, though no seat.

## Seen on the way

That tester also gave a moved home's forwarded port to another host. The home went on signing for it for 50 to 60 s, where twelve misses take 29 s. It then got three pings a second by its other port, and those of the awaited peer probably counted for the guess.

In the model, 4 public nodes and 16 homes never started while only the homes' source ports were open. A home that can't vote claims the port that it listens on, so there it needs `advertise` or `port-mapping`.
