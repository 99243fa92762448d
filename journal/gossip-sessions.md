# Gossip in sessions

Gossipsub lets the swarm choose a connection, which [a liar may relay](bugs/closed/gossip-mesh-relayed.md), and it [forgets a peer's topics](bugs/closed/gossip-deaf-after-restart.md) when one of two streams ends. The package had checked each neighbour's address and then left both matters to the libraries.

Gossipsub now gets a host that knows only sessions: two streams that end together, of which the outgoing one is on a connection that this package chose. The rule is the poller's. What goes to a peer travels on a connection to its verified address. A host also [names its node](bugs/closed/neighbour-relays-a-caller.md), which settles whose connection is right when an ID is both a neighbour and a caller.

## Sessions out of step

The first design (cd6c0f66) passed all four of the testers' scripts, and had a fault that none shows. If one end replaces its session within a round trip, each end takes the other's answer for a new start, for ever. A seeded test of broken streams found that in its second history.

| Design | Result |
|---|---|
| Answer every new stream at once | Sessions last one round trip, without end |
| Wait 2 s between outgoing streams | The same, every 2 s: nobody reads the incoming stream meanwhile, so its end goes unseen |
| Refuse a peer's second start within 2 s | A refusal opens no stream, so the chain ends. But a tester found that this uses up the four retries of a restarted host of 0.7.1, which kept 3 of its 8 links |
| Refuse one start in eight | Kept |

The simulated relay at first carried nothing, because the simulator routes by the bytes of an address, and the test gave it 4 for 16.
