# The price of a flood packet and of a listed host

**Problem.** [A launch](launch-at-full-size.md) costs a daemon 260 ms. By a bill at fixed prices the flood is 147 ms of it, where 24 would read and drop it, and sifting lists is 51. This file is about what each packet and host costs, and not about their number.

**The aim was missed.** The two changes that were kept save about 10 ms of a launch. Most of a flood packet's price is reading it and replying to it, which no rule can spare without dropping honest callers.

## Method

Builds ran side by side on one core of a busy machine, under `perf record -g`, which itself adds about a fifth. The figures are a daemon's mean.

- *A join:* `bench/cmd/starts -sizes 12000 -short`, 36 to 45 daemons, for their first 24 s. Each packet passes through a real socket.
- *A flooded start:* `peersample-lab run` with 28 nodes of each build, `flood = 400` and `floor = 3`, so that none gets a proof, for 30 s. A node gets about 45,000 flood packets, by the ratio that was delivered. Most pass through shared memory, as in the large run.

We had no way to launch real daemons among 12,000 prefixes on one machine. So a launch's saving is these prices times its counts.

## The prices

| Flooded start, seeds 2 and 3 | 8f08c8dd, ms | f4d1279b, ms | µs a flood packet |
|---|---|---|---|
| Pushes, once their cookies are checked | 17.6, 16.3 | 4.6, 4.1 | 0.38 to 0.10 |
| Proven pulls | 6.0, 5.1 | 6.3, 6.3 | 0.13 |
| All of `Core.Receive` but replies | 33.9, 30.2 | 20.9, 19.4 | **0.71 to 0.45** |
| The lab's connection: reading, with its socket | 32.0, 32.0 | 32.9, 31.4 | 0.7 |
| … and writing | 13.7, 13.0 | 12.8, 13.0 | 0.3 |
| The whole process | 174, 170 | 158, 159 | |

The connection's rows include honest packets. The second build also had the looser collector, which is 3 ms of the last row.

| Join, seed 21, ms | 0.9.2 | 8f08c8dd | f4d1279b |
|---|---|---|---|
| Pushes | 11.1 | 11.6 | 6.5 |
| Sifting and admitting | 43.5 | 43.7 | 40.3 |
| The collector; page faults | 24.3; 13.2 | 7.2; 12.0 | 7.7; 15.2 |
| `recvmmsg` and `sendmmsg` | 102 | 103 | 101 |
| All | 357 | 330 | 327 |

A join has about 90,000 listed hosts, by the simulator's count, so one costs 0.48 µs before and 0.45 after. Without `perf`, a join until serving took 197 and 204 ms before, and 190 and 199 after (seeds 11 and 12, medians of 15). It took 6.4 s either way. Three lone joins of each took 201 and 207 ms, and 6.4 and 6.6 s. A steady flooded sampler took 0.99 of its CPU, which is no change.

## Kept: one pushed announcement a prefix, until a proof

A node without a proof hears the first push of each prefix in up to 8 s, any from a prefix that its sector lacks, and 10 others a second. The cookie is checked first. Pulls' announcements, Check and Introduce are as they were. In a launch among 50,000, modelled by doubles, a node then acts on 1,900 pushed announcements, of about 16,000. The filter takes 4 KiB.

A limit on announcements has been [built](drop-path.md) and [taken out](hash-chains.md#the-flood-itself) before. It went by cookie, so attackers could fetch more, and it changed who won contests. This one goes by prefix, and ends before contests begin. **Attackers can still announce by pulls,** so it makes no node cheaper for one who chooses the dearest packet.

An honest host loses a push to a starting node only under a flood: if its prefix has pushed within 8 s, or is taken for one that has (one in 27 at worst, among 1,200 hostile prefixes) and is in another sector.

| Whole simulator, before; after | Hostile share, % | Launch, median s | Its last, s |
|---|---|---|---|
| Lies among 5,000 prefixes, fivefold flood; first 10 s | 9.77; 9.80 ± 0.02 | 24.8; 24.8 | 33.3; 32.5 |
| Padded lists, the same | 10.15; 10.14 ± 0.02 | 28.3; 28.1 | 41.4; 44.9 |
| Padded lists, 2,600 nodes, hundredfold flood | 10.15; 10.16 ± 0.03 | 27.3; 27.4 | 45.0; 43.5 |
| `hostile-seeds`, 300 nodes, mean of seeds 41 to 52; first 10 s | 10.24; 10.23 | 19.5; 19.5 | 26.3; 25.9 |
| `nat`, 300 nodes; whole run | 10.2; 10.2 | 21.4; 21.4 | 28.6; 27.3 |
| `tessellate`, 600 | 10.1; 10.2 | 19.5; 19.6 | 28.9; 28.8 |
| `neighbours`, 400 | 10.1; 10.1 | 17.3; 17.1 | 23.5; 25.3 |
| `flash-crowd`, 400 | 10.2; 10.2 | 18.7; 18.8 | 23.7; 25.8 |
| `flood-1000`, 300 | 10.1; 10.2 | 17.6; 17.4 | 23.0; 24.9 |
| `crowd`, 600 | 10.2; 10.2 | 17.4; 17.3 | 23.2; 24.0 |

The first three rows are of the two commits above. The others ran before keepers asked newcomers for pushes, and without that exception. No promise broke, and nobody starved. The last start was later in four single runs, so the twelve seeds were run, which show no difference. Honest neighbours got 1.55 and 1.75 of their due.

## Kept: reading the memory in order before a list

`table.seek` was the dearest function of a join, at 7.6%. Only a node that had rested [warmed its memory](roofline.md). Now a list of 64 hosts or more does, once in 20 ms. That costs 2 ms and saves 5, and changes no result. We had expected three times the gain. Look-ups still miss the cache afterwards, perhaps because a long step gives up its core.

## Tried and not kept

| Idea | Result |
|---|---|
| `GOGC=200` until the node first serves (c2abc50e, reverted) | Beside 55 it took a join's first 20 s from 320 to 296 ms, and 400 to 293. But the lasting setting [became 150](steady-second.md), and beside that it only adds page faults |
| [An index by rows of bits](finds/index-by-rows.patch), with a Go map for other prefixes than /16s | Sifting and admitting took 38.6 ms for 42.3 (seed 3), or 1% of a join. By arithmetic it needs 12 KiB more a node, and more under IPv6, and the simulator is short of memory |
| That index, and fetching only a list's own entries ahead | 40.5 ms; with no fetching at all, 43.9 |
| A step gives way to calls only while the node serves | 258 ms for 263 in one run of the lab, which is within its noise |

## Not built

A launching node of 0.9.1 sent the flood 9,400 replies.

| Idea | Why not |
|---|---|
| A flat rate of pushes | It drops the honest ones with the flood, and keepers now need those |
| The rule above for nodes with a proof | Fakes could keep an honest neighbour out of contests. By the prices it would save under 0.1 ms of a steady second |
| No Cookie for a pull with a wrong one (2,200 replies) | A stuck node pulls its callers without a cookie, and a NAT may change a port. Answering only a zero cookie would beat the lab's forgers and no others |
| A ration of pulls by prefix (4,300) | A hostile prefix pulls a node [no oftener than a crowded one](pull-flood.md) |
| One list for an address in a while | A fake pulls 1.5 times in its life, so at most half would go. Seeds' callers and repeats after a loss would go too |
| A ration of pings (2,900) | They look like audits, and a node that ignores those makes honest lists fail |
| A table of requests by nonce; a pool for sifted hosts | The search is 2.6 ms of a join, and those hosts are 1.4 MB of its 10 MB of garbage |

## What stands in the way

In a flooded start the core now has 0.45 µs of a flood packet's 1.5. The rest is the connection's. On real sockets the two system calls are nearly a third of a join. So only fewer packets can bring the flood near 24 ms, and it follows the honest gossip.

One lead is left. While a newcomer remembers under 6,144 prefixes it knocks for whoever asks, even in a large network, and the flood asks. Each knock opens a socket: 6 ms of a join. The lab's nodes do not knock.
