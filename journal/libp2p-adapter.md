# The libp2p adapter

## The problem

A client that dials when a poll begins loses the votes of slow strangers, and those are all honest. `bench/cmd/polling` shows it with the shipped daemon at 12,000 prefixes,
real QUIC, honest round trips of 20 to 300 ms (uniform), attackers at 20 ms, 1% loss and 0.7% of honest samples gone. Each client polls 480 rounds. "All open" replays the
adapter's own rounds, dialled 6 s early, so that sampling noise cancels. Plain `Sample` is given every advantage: no wait for identify, and no connection closed.

| Seed 1, default limits for 8 GiB | Connected when due | Votes in 500 ms | Votes in 250 ms | Hostile: sampled, counted at 500, at 250 | Finality at 500 ms: all agree, attackers against |
|---|---|---|---|---|---|
| Adapter | 99.99% | 98.69% | 80.31% | 9.36, 9.49, 11.66% | 3.0 s, 3.7 s |
| All open | 100% | 98.60% | 80.32% | 9.36, 9.50, 11.66% | 3.0 s, 3.6 s |
| Plain `Sample` | 70.4% | 93.17% | 68.92% | 10.29, 11.05, 14.93% | 3.1 s, 10.8 s |

A deadline of 250 ms costs two points of hostile share even with every connection open, so the default wait is 500 ms and polls overlap.

## Fitting libp2p's default limits

The first guess was that only the connection manager (192) mattered, which `Protect` handles. But the resource manager allows 128 connections and 128 more for each 8 GiB, half of them inbound,
and a view needs 450 each way. Both ways of living with that are in the adapter, which reads the host's limits:

| | Dials a second, out and in | Core | KB/s |
|---|---|---|---|
| Keep until `KeepUntil` (`Limits()`) | 21, 20 | 38 to 48% | 690 |
| Close and dial again (default limits, 8 GiB) | 78, 78 | 70 to 87% | 1,740 |

The pool closes the peer that was polled last, since peers return after a fixed gap. A crowded voter asks its callers to hang up, by a flag in the vote. Closing from the voter's side
was rejected on paper: it cannot know when the vote has arrived, or whether the caller has dialled for its next poll.

**Not solved:** a node alone in its prefix needs about 380 inbound connections even so. With the 256 of a 24 GiB machine it answered 13% of its polls, and a mean node with 2 GiB (80) answered 33%.
The loss is far more than the overflow: the host's transient scope fills with handshakes that never finish. The likely cause is that a hello takes two packets, and the second is admitted after the first was refused.
Raising the host's limits from inside the adapter was rejected, since they are the operator's guard. Leaving others' samples when full was rejected, since attackers could then evict a node by holding connections.

## Look-ahead

| Ahead | Live peers connected when due (earlier core, 180 rounds) |
|---|---|
| 250 ms | 84.0% |
| 500 ms | 99.5% |
| **1 s** | 99.98% |
| 1.5 s | 100% |

Each extra second holds 80 more connections at both ends. The adapter opens streams on the connection itself, because `Host.NewStream` waits a round trip for identify.

## Bursts

A look-ahead of four intervals announces a round at the instant that another is polled. At first all its dials began then (`9a8cdad`). With default limits, 79.41% of votes came in 250 ms against 80.22% with
all open, which misses the half point; a shorter run on the earlier core was 0.6 ahead. With dials spread over a fifth of the look-ahead, the differences were -0.01, +0.86 and (with `Limits()`) +0.29.
So noise at that deadline is about half a point, and the runs do not prove that the burst was the cause. At 500 ms every run was within 0.31. Spreading, with its 20 ms tick, may cost some CPU: runs after it
took 0 to 25% more, on a machine whose load varied as much.

## Whose key is it?

Any node can publish any peer ID, and a swarm dials every address that it knows for an ID. Attackers who all named one honest host would send it a tenth of the network's polls.

| Option | Verdict |
|---|---|
| Check the remote IP after the dial | The victim still gets the handshakes, and an honest dual-stack peer loses its vote. |
| Hide the other addresses, or back them off | Attackers could erase or block the application's own addresses. |
| A gater | A host has only one, set when it is made. |
| **If another way to the ID is known, first shake hands on the verified address outside the swarm** | One more round trip, only in that case. |

## Cost

A first estimate was 12% of a core and 200 KB/s. Both directions together measure over three times that. A profile at 80 dials a second has TLS at 19%, system calls at 15%, the scheduler at 13%, collection at 10%,
a route lookup for each dial at 5%, and the polls themselves at 3%. The harness's far hosts send no MTU probes, so real traffic is somewhat higher. Loopback is exempt from libp2p's limits for each IP.

## Devnet

The root module must not depend on libp2p. So the devnet runs any command as its voters, which also tests the daemon's path and the lease, and has a small UDP voter built in for other languages.
