# In a small network, a client that mixes sizes of rounds meets nodes again too soon

Open. It is what the fix for [picks-tilt-small-rounds](picks-tilt-small-rounds.md) leaves of [fill-repeats-nodes](fill-repeats-nodes.md).

## How it shows

A modelled client takes a single sample between its rounds of 20, among prefixes of four nodes. The pairs among 20 of those rounds share 7 to 8% more nodes than chance among 24, 36, 60 or 400 prefixes, and 2.5% among 120. The manual allows 2%.

## Cause

Such a client goes by the line of turns, in which a seat whose prefix the round already has loses its turn. So it is through the view in under 20 rounds.

## Why it is open

Each rule that kept those turns left attackers' seats over for the small rounds, which is worse. An application can give each size a client or stream of its own.

## Test

`TestRoundsOfMixedSizesRepeatTheNodesOfSharedPrefixes`.
