# Joining by slices

## Problem

A newcomer needs 12,000 addresses, 35 to 60 datagrams. It made hundreds of pulls, because each list was a random 3% of the network, and each pull earned it a hundred flood packets.
Once the floor carries safety, the crawl is only an accelerator.

## Designs

6,000 nodes in 5,000 prefixes, every lie, seven hostile seeds of eight, no flood, seed 1, one run each. Cold starts count from when the floor could be met. Later joins come by churn, from 30 s on.
The attackers learned slices for these runs: five kinds of reply, one of which names 62% of the honest hosts as cover.

| Design | Commit | Cold start: median, slowest | Later join | Packets sent in it | Challenges a second |
|---|---|---|---|---|---|
| Random lists, with the old guards | before 5fd7204 | 20, 30 s | 19, 23 s | 2,987 | |
| Slices of all that was heard of twice, in any host; audits of 2 in 3 (12,000 nodes) | 5fd7204 | 38, 53 s | 6.0, 27 s | 1,693 | 51 |
| The same, audits of 7 in 8 | not kept | 52, 75 s | 22, 50 s | 4,861 | 50 |
| Slices of hosts heard *from*, or the *same host* twice | e993bc6 | 22, 37 s | 5.6, 20 s | 1,626 | 31 |
| First-hand lists until a memory looks confirmed | not kept | 13, 34 s, knowing 78% | 5.1, 20 s | 1,287 | 31 |
| First-hand lists until a minute of serving | not kept | 15, 27 s | 10, 21 s | 1,774 | 30 |
| **First-hand lists until 15 s of serving without news** (hundredfold flood) | e53d1b5 | 15, 27 s | 5.7, 17 s | 2,014 | 30 |

So two designs were built, and both stay, each where it wins. Today's figures are in [results](../../docs/results.md#joining).

## What we learned

- **Second-hand lists are an epidemic of poison.** Live hosts are the same in every memory, but each memory has its own dead ones, so a union of several only adds dead ones. Stricter audits made it *worse*:
  honest lists were by then a third dead, and failed them. The cure is at the sender, which passes on only what it has heard from, or heard of twice. The lab's dead addresses are now the same for every victim, to try that.
- **Slices are ten times worse than random lists for a rare prefix.** A prefix that 1% of nodes know is confirmed at almost none. A first-hand list of the latest finds names it in every reply of those that have just met it.
  When a whole network starts, every prefix is rare. So a young node answers a pull for a slice with its finds.
- **The floor is the yardstick.** Buckets are equally full, so a slice tells its sender's size, and one under the requirement leaves its buckets open. Nothing has to decide whom to trust.

## What failed

| Idea | Result |
|---|---|
| Scouts: pinging 40 hosts of the first full slice, to fetch all at once | No faster (5.2 s with and without, in a one-node model), since an audit's answers are leads enough. Deleted |
| Counting new hosts in known prefixes as news whenever the node lacks prefixes | Attackers' spare hosts made the best leads, and held a node at 1,300 prefixes for 15 s of a 50,000-node start. They now count only when the memory is large enough, and never outrank new prefixes |
| Eight unchecked prefixes for every list | Half of a small young network's memories were ghosts. Now a node gets them only once it has its proof. With none for any crawl, every node pinged every late newcomer: 11,000 flows at one |
| A sketch of what is known, in the pull | Not built. [faster-joins.md](faster-joins.md) has the arithmetic, and the missing few percent are mostly dead |

## Where a restart's time goes

On 100 real hosts, 4,925 nodes that restarted together with good disks served after 8.2 s (median), and later joins took 9.3 s. We traced each node's phases in simulations of 2,000 nodes under `tessellate`'s lies,
with a tenfold flood, every link slowed, and a restart of all nodes. One run each:

| Run | Proof | Fill begins | Serves | Empty disk serves |
|---|---|---|---|---|
| A: `slow` by 60 ms, all restart at 73 s (seed 1) | 0.7 s | 3.2 s | 5.3 s | 6.8 s |
| B: by 125 ms, restarts spread over 3 s (seed 2) | 2.5 s | 3.9 s | 5.9 s | 7.6 s |
| C: by 60 ms, 7% churn, all restart at 175 s (seed 3) | 0.8 s | 3.8 s | 6.1 s | 7.6 s |

A good disk pays for two waits in a row: 3 s in which no list brings news, and about 2 s of filling, since a dead first host holds its slot for 1.5 s. Where hostile lists came before the proof, their spare hosts counted as news, and the 3 s began again.
Immature peers are not the cause: single restarts among mature ones took as long. An empty disk has its proof after 4 to 5 s, and then fills in the same way. No simulation was as slow as the real hosts, so 2 s of theirs are unexplained.

| Option | Gain | Cost | |
|---|---|---|---|
| **Spare hosts are news only after 2 s without the proof** | B: 5.9 to 5.15 s. None for an empty disk (7.6 to 7.9 s), or in `tessellate` on usual links (5.0 s both ways) | None in the first 10 s (10.0% hostile). A disk whose hosts have moved takes 0.4 s longer among earlier releases | Kept |
| 2 s without news, not 3 | A: 5.3 to 4.3 s | An 82% disk on a slow link serves knowing 84%, not 100%: 12.1% hostile in its first view, not 10.0% (one-node model) | |
| The same, only at the start | A: 5.3 to 4.3 s | The same | |
| A fill may lack 12%, not 4% | 0.3 to 0.6 s for every start | The first stated reach is 0.88 for 1.00, and two tests fail | |
| A node that has enough leaves an answering seed for 8 s | No time; 8% fewer packets for a good disk | Two more lines. Under too low a floor it would delay the honest seed (not measured) | |
| Fill at the proof, and serve no sooner than 3 s after the start | B: 5.15 to 4.4 s, and single restarts 5.1 to 3.1 s | Only timed. To be fair, the gate must go back from Filling to Proven when news comes | Not built |

## Left

Nodes that join in the half minute after a cold start find no full memory, and take as long as before. After a mass loss, slices are a third dead and fail their audits, so joins fall back on first-hand lists.
A join still opens more router flows than steady running does in 30 s, since its first view alone is 315 handshakes.
