# Fair connections in any stack

## The problem

A trial of the product put it under real go-ethereum servers: 45 honest hosts that were replaced at 30% a minute, and 180 Sybils in 5 prefixes that stayed. The hostile share of outbound connections, where 10% is fair, with 20 servers for each source:

| Source of peers | After 15 minutes | Sybils fill the inbound places | The same, with two callers for each /16 |
|---|---|---|---|
| discv5 | 71% | 100% | 49% |
| `Sample` as `DialCandidates` | 48% | 100% | 26% |
| `Neighbours` as static peers | 10% | 100% | 11% |

So a stack needs two things, and only libp2p over QUIC had them. The trial's glue took 72 lines, ended at a daemon's first restart, and could not use the node's AS map.

## The helper

`Follow` is the loop that `libp2p/gossip` had, which now calls it. It finishes every hang-up before the next dials, since stacks know a peer by its key, and a peer that has moved would else lose its new connection. A tester found that it was silent about a source that failed from the start, and that it outlasted a closed node. Both are mended.

## The gate

| Rule | Why not, or why |
|---|---|
| Two callers for each /16, as in the trial | It refuses honest callers of a crowded prefix while there is room, and 17 prefixes fill go-ethereum's 34 places |
| The poller's accounts: the first half is free, and then each may have a part of what is left | It never takes a place back. By arithmetic, Sybils in distinct /24s keep 26 of 34 |
| Providers count for their cap, as in samples | At full size a cap is over 200 prefixes, so it would bound nothing among 34 places |
| **When full, the heaviest provider, and in it the heaviest prefix and subnet, loses its latest caller** | No place is idle, and it has no constant. Five hostile prefixes are sure of only five places |

Only the last was built. The poller keeps its accounts: it shares out handshakes and streams too, inside a resource manager that can refuse but not hang up.

No gate helps once attackers have as many providers as a host has places, which they would among 50,000 nodes. Of equals the earliest stay. If the latest did, a stream of calls would push out the honest.

**Beside a daemon, the Go client keeps a copy of the map.** A call for each connection would put a flood of dials on the API, and would leave a caller without a provider whenever the daemon is paused. A path would not do, since a container can't read it. So the client fetches the file in pieces, checks its hash, and asks every 5 s whether that has changed. With the real map of 1.8 MB the first call took 71 ms, and a call to a full gate of 34 places 24 µs, with a client or a node. The gate judges all callers anew each time, so a map that comes late leaves no trace.

## go-ethereum

A full server refuses a caller before any hook runs. So `geth.Gate` keeps an eighth of the inbound places free, for newcomers to show themselves in. Sybils from enough addresses could keep those busy, or its handshakes; the attack below does not try.

The server knows static peers by key, and any neighbour can publish any key. So the adapter counts who has named each, or a liar that left would take an honest neighbour or a configured static node with it. If the liar came first, the server dials its address until it leaves.

The attack is the trial's, but that honest servers have go-ethereum's default of 34 inbound places, for 50, and that 100 servers follow. After 15 minutes:

| Run | `geth.Follow` | discv5 |
|---|---|---|
| 1 | 80 of 726 | 143 of 177 |
| 2 | 78 of 706 | 145 of 179 |
| 3 | 83 of 725 | 119 of 173 |
| 4 | 74 of 696 | 130 of 175 |
| All | 11.0% ± 0.6 | 76% |
| No gate | 91 of 91 | 193 of 193 |

Every follower had an honest peer. The share is over a tenth because about 90 of 800 slots had no connection: at this churn an honest neighbour has often just left, and a hostile one never has. Hostile peers held 315 of 3,200 slots, or 9.8%. The aim was 12%, and the test's limit for a single run is 14%, since one run varies by 1.1 points.

## What an adopter's trial found

- **The recipe for TCP did not dial every 2 s.** The swarm puts off an address that has failed, for up to five minutes. The recipe now bypasses that.
- **`geth.Gate` hung for ever on a server that had not started,** whatever its context. It and `geth.Follow` now refuse one.
- The gate held for IPv6, mapped addresses, zones and 6to4, with a map and without, after `Close`, and for a second `leave`. Its table is its places. A call to a full gate takes 22 µs among 34 places, and 460 among 1,000.
- 30 servers each began before their real daemons. Three daemons were stopped, and their servers lost no peer meanwhile. After the restart they changed most neighbours at once, as the slots get a new order, and had 12 peers or more in each look, 5 s apart.
