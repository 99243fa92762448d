# Judging consensus over polls

## The problem

Polls had been tested packet by packet, but no real daemon had reached a decision over them, and their cost had never been taken beside the libp2p adapter's in one run.

## The scenario

One decision a run gives no slowest 1%. So `voting` puts a new question every 5 s, and one poll asks about the latest 32: a reply has a colour for each. That gives about 10,000 decisions from 100 nodes in 8 minutes, at the packet rate of a single vote. On even questions all honest nodes begin alike. On odd ones a third dissent.

We did not try an even split. Attackers who back the minority with a tenth of the votes can hold Snowball at a majority under about 57%, by our arithmetic. That would test Snowball's liveness and not the sampler. Nor do the attackers tell different nodes different things.

Whose time to finality counts is decided by the plan: a node that has had 60 s to start, and is to stay for 30 s more. Counting only those that decided would have hidden the main finding, that **a node on a poor link (10% loss, round trips up to a second) mostly fails to finalise** with the default timeout of 500 ms. It gets too few votes, of which up to 71% were hostile. Safety holds, because the quorum is out of 20 and not out of the replies. Such a node needs a longer timeout, which we have not measured.

## Waking a node on the emulated network

A letter reaches the real socket at once and carries its time of arrival, so a reader that waited on the socket would wake twice for each packet. But no letter takes less than the node's own link delay. So the prompt queue sleeps until the next letter is due, or for that delay, and empties the socket whenever it wakes. The first version slept on a Go timer, and the runtime's monitor thread took 13% of a node's CPU (d71c2ab). It now uses the node's own sleeper.

## What a core carries

`peersample-lab run voting --nodes 100` under `taskset`, on a shared machine. The cores also carried the clients, the attackers, the judge and others' work. Votes and finality are for nodes on ordinary links, outside faults.

| Nodes a core | Seed | CPU a sample | Votes in time | Finality when all agree: median, p99 | Promises |
|---|---|---|---|---|---|
| 12, beside a load of 100 to 170 | 12 | 271 µs | 97.1% | 3.7 s | Steady broke at 21 nodes, 74 a second at worst |
| 12 | 13 | 404 µs | 98.7% | 3.7 s | All held |
| 20 | 14 | 248 µs | 98.8% | 3.7 s | All held |
| 20, with 200 nodes | 18 | 268 µs | 99.1% | 3.7 s, 7.3 s | All held |
| 33 | 16 | 242 µs | 97.1% | 3.7 s, 10.5 s | All held |
| 50 | 15 | 221 µs | 95.0% | 3.9 s, 16.8 s | Steady broke at one node, 56 a second |

No run had two colours on one question. The first three counted the seconds after the heal as usual ones, so their p99 is left out. The CPU includes the victims of the poll flood, who take up to a quarter of a core each, and whose number is drawn.

A schedule of polls has no look-ahead, so a daemon that stands still for 250 ms loses a poll for good. That makes "steady" harder to keep on a full core than it is for a stream of rounds. The run says when polls were skipped.

## Beside libp2p

`bench/cmd/polling` bills the application and the daemon together, with a 40-byte query and a 32-byte vote. Each cell has two runs.

| | Adapter | Polls | Times less |
|---|---|---|---|
| Mean node, share of a core | 35%, 40% | 2.6%, 2.3% | 13.5, 17.3 |
| Mean node, KB a second | 698, 696 | 68, 67 | 10.3, 10.4 |
| Alone in its prefix, share of a core | 59%, 76% | 4.7%, 4.4% | 12.5, 17.3 |
| Alone in its prefix, KB a second | 1,852, 1,806 | 167, 167 | 11.1, 10.8 |

Our first run gave 19 times less CPU, but its adapter had libp2p's default limits and dialled for every poll. The table gives it `poller.Limits()`.

The table has no flood. A hundredfold one adds 110 to 130 KB a second to both, and the mean node's saving in bytes then falls to 4.1 times (6.9 for the lone one). The saving in CPU stays.

The goal of 25 times less CPU is missed. The daemon's profile is flat: waking takes a quarter, sending and receiving a fifth, signatures a fifth, and the API a tenth. Letting packets gather for 20 ms took the mean node from 2.7% to 2.3%, and the lone one from 4.6% to 3.0%. That would not reach the goal either, and [delays every vote](polls.md#waking).

We expected polls to get more votes in time than open connections, and they get as many: 99.20 to 99.31% of live peers, against 99.29 to 99.43%. A query that is repeated at 300 ms saves only a vote whose round trip is under 200 ms. The benchmark's first check allowed nothing for luck, and failed by 0.02 points.
