# Gossip on verified connections: an unfinished attempt

Gossipsub lets the swarm choose a connection, which a liar may relay, and forgets a peer's topics when either stream ends. Commit cd6c0f66 gives it a host that knows only sessions: two streams that end together, on a verified connection. It also drops floodsub, and offers a daemon at each start.

The earlier tests pass with it, as do three new ones. Its two tests with a relay fail, since the simulated relay carries no handshake. The testers' scripts were not run on it. So it is in the history only. By reading, a liar who is a neighbour can still relay what is sent to a caller.
