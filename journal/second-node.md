# A second node, from the protocol page alone

## The problem

docs/protocol.md says that it is enough to write a node. Its vectors are held to the Go code, but that shows neither that the prose is complete nor that a node which follows it gets sampled.

## What was done

A model that had not opened the codec or the core wrote test/second from the page. It matched the vectors, and passed among 15 daemons, at its first run.
A daemon that joins a path's hashes in the other order fails the test in 9 s.

The page asks for cofactored verification, which the usual Python libraries do not offer. PyNaCl was chosen over
`cryptography` because it also exposes point addition and multiplication, with which the cofactored rule takes 20 lines.

## What the page got wrong

The node worked in spite of these, which a reading of the code then found:

- It promised slices from every current node, and short ones to frequent callers. A young node sends gossip, and so does any node to a frequent caller.
- It left out the pulls with Announce that keep a node known after its first minute. The second node made them by chance.
- It did not say that a list may repeat a host, what Crawl puts in a list, or what becomes of a packet with a ragged end.

## A dependence

A daemon packs a list only if more hosts then fit. Fifteen nodes get packed lists because a view of 420 slots repeats them. If lists stop repeating hosts, the test needs a larger network.
