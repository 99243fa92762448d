# One crawl, paid for by live news

## Problem

On one-core hosts only 25 nodes fitted, and what broke was always a burst. So we counted each node's requests by purpose in the simulator: 10,000 nodes, `tessellate`'s liars, a tenfold flood, seed 1.

| Requests a second, for each node | A crawl for each seed (`964f42e`) | One crawl (`462f4af`, with slower pacing than was kept) |
|---|---|---|
| First 5 s of a cold start | 450 | 85 |
| 5 to 30 s | 512, falling to 253 | 64 to 54 |
| 55 to 75 s | 45 to 48 | 27 |
| Settled | 32 | 27 |
| First 10 s of an even split | 272 | 109 |
| The rest of the split | 193 to 151 | 49 to 44 |

Three quarters of the cold start were pings that audited the lists of seven hostile seeds, whose crawls began again every few seconds. Each ping to a ghost was sent four times.

## Options

**A crawl for each seed**, as first designed: its own frontier, waves, budget and deadline, so that hostile seeds can't crowd out an honest one. It is safe, and spends seven eighths of its work on liars.

**One crawl** (chosen). The thought that made it possible: attackers can hold a crawl only with *live* prefixes that the node does not know, and they have 1,200. One honest list adds 150 prefixes, and each
of those adds 150 more. So a crawl that follows only verified news needs no fairness between seeds, no frontier and no deadline.

**Copying a peer's memory in slices**, 62 packets instead of some 270. Not built. A sixth of a settled memory is dead and some of it is unproven hearsay, so a copy would fail audits and pass ghosts on;
and a hostile peer can leave prefixes out, so each slice needs two copies. That leaves a gain of under two.

## Pace in a cold start

A node that starts in the first second must serve by the sixtieth, and the network is whole only at the thirtieth. 15,000 nodes in 12,200 prefixes, seed 1 or 2:

| Pulls a second from peers that are catching up | Other change | Most requests a second after the first 5 s | Slowest start |
|---|---|---|---|
| 6 to 8 | | 64 | 68 s |
| 11 | | 78 | 55 s |
| 11 | Lists name the 128 prefixes last found | 77 | 53 s |
| 11 | The same, and 5 draws a second until the memory could be enough | 67 | 53 s |
| 11 | The same with 190 | 63 | 52 s |
| 12 | Witnesses; leads from any list with over 8 new prefixes | 76 | 56 s |
| **12** | **Witnesses; leads from lists with over 32; 16 credits** | **79** | **51 s** |

A young node's slots are few and mostly hostile, so its lists were nearly worthless until it named what it had just verified. From 30 to 45 s the crawl takes about 180 pulls where 143 would be ideal.

The price is a slower join into a settled network. A real daemon among 12,000 prefixes on loopback took 9.6 s before, and 21 s at 24 pulls a second; the pace is now 36.

## What failed

The first version passed every test that the old one had, and was wrong in four ways. The simulator found the first; a reader who had not written it found the others within ten minutes.

| Fault | Seen as | Fix (`ec24700`) |
|---|---|---|
| A seed counted as matched when its *second* list was known. But a list changes in 8 s, and the node had just admitted the first | 60% hostile for 5 to 10 s in three scenarios at 3,000 nodes | Witnesses: five of six random peers on the list must tell nothing new |
| Attackers can pull the honest seed too, and feed its holders to the newcomer, live or as poison | 75 to 100% hostile in up to 10 of 10 runs, with the honest seed 2 to 12 s late | The same |
| All lists in flight shared the same baits, which held back their answers | Joins of 65 s at the median, 112 s at most | A bait vouches only for the first list to use it |
| Each late seed got its own last word, one after another | Joins of 77 s | Only a seed that answers before the wait ends gets one |

Two more were ours alone. Thinning the pulls in proportion to the credit left nodes with a credit of 0.02 that they never spent. And letting every list spend credit let fast, stale, hostile lists
end a crawl that honest leads were still feeding; only lists from drawn peers spend it now.

Larger runs and a second attack found more:

| Fault | Seen as | Fix |
|---|---|---|
| Free places were discounted by 24, whatever a list's length | A day-old disk among peers with 80 slots: 15% hostile for a minute, or starts of 135 s | Once its draws show a saved memory to be dead, every place counts (`ea1dc93`) |
| A saturated host's round trips passed the first retry, which doubled its packets | Hosts that never came out of a cold start | No early retry while most replies are late (`423db8a`) |
| "Two thirds of the draws answer" was tested at every step, on as few as 20 | A node with half its memory dead passed by luck | Few draws need a margin (`e2d3fa8`) |
| With that fixed, hostile seeds asked every 4 s kept a small memory full of ghosts | Starts of 61 s in 2 runs of 12 | Three pings for any list from a seed: 53 s in 24 of 24 (`e2d3fa8`) |
| After an hour's split, half of the memory was dead, and the node waited to forget it | A heal of 114 s | Its usual size vouches for it, as after a restart (`e2d3fa8`) |
| Flooded victims on poor links, from whom attackers hid, had to prove their reach twice | Three starts of 61 s among 100,000 | The second proof needs no margin, and the oldest nodes of a cold start hurry (`59ff7bf`) |
| The crawl left 4% of the network to gossip, which takes minutes | A mean of 10.3% hostile, where the old crawls gave 10.1% | One more pull a second for 90 s (`59ff7bf`) |
| The wait for seeds ended even if none had been matched | 15,000 newcomers through one seed: some got a single list, lost it to an audit, and served their callers, 99% hostile. Also on overloaded hosts, and at the start of a split | Without `min-prefixes`, one seed must be matched, however long it takes (`755413e`) |
| A seed whose name did not resolve was no seed at all | Found by reading: with none left, a founder that served its callers | It counts as silent (`eb1f58d`) |

## Left

The cheaper cold start was slower. Among liars at 50,000 nodes its slowest node took 53 s with a crawl for each seed, and 51 to 61 s with one: one run in seven missed the minute by a second.
We took longer lists to be the next step; [faster-joins.md](faster-joins.md) has what came of that.

## Wrong guesses

- That attackers who ignore a newcomer would hold its crawl, by failing its audits. We wrote the fix before the test; the test passed without it.
- That slowing the youngest nodes would flatten a cold start. It moved the peak 5 s later, and the slowest start with it.
- That the census was the cost of a split. It was two thirds of the first 10 s. After that it was crawls and retries that could find nothing.
- That auditing places less would save pings. It saved under a tenth of them, and was dropped.
- That a `min-prefixes` under half of the memory could be treated as missing. Attackers choose the size of the memory that they surround. It is a stated limit instead.
