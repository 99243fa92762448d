# What the slowest newcomers were waiting for

## Problem

At 50,000 nodes among liars, a cold start missed its minute in one run of four, and the slowest restarts took 32 s with a good disk and 34 to 43 s without. We blamed the number of lists that a join needs.
Then we logged, for each node and each second, its phase, memory, credit, leads, verdict and requests, and read the logs of the slowest. Most of their time went on other things.

All figures here are one run of 12,000 nodes in 9,600 prefixes for 175 s, seed 1: `tessellate`'s lies, a tenfold flood, restarts and a split, and five times the usual share of poor links, to make the tail of a large network.

| What the log showed | Cost | Change |
|---|---|---|
| Hostile lists that claim to be catching up put the *whole* crawl on the slow pace of a cold start | Up to 10 s | Only the leads from such a list are slowed |
| Leads were pulled in order of arrival, and attackers arrive first | Some seconds | The leads from the lists with most live news go first |
| On a poor link a list gave two new leads every 3.5 s, so the crawl grew slowly | 5 to 10 s | Eight scouts for a list that is mostly news, and all three audit pings at once, while leads are short |
| When the crawl ended, the verdict on the reach was still that of a tenth of the memory. The node said `cut_off`, recovered, and crawled again | 5 s, and a wrong reason | 100 draws at once as the crawl winds down |
| A good disk waited for a crawl that had nothing to find | 2 to 4 s | Not after a short downtime, if four fifths of the usual prefixes answer |
| **Every slow "good disk" was empty**: the node had been killed before it first served | | The judge lists those as empty disks |
| A seed that was refilling its slots after a heal sent an empty list | 4 to 8 s | It names the holders that it has just dropped |

## Options

Median and slowest, in seconds. Attackers pack their lists from the fifth row on.

| | Commit | Cold start | Empty disk | Good disk (median) |
|---|---|---|---|---|
| Before | `148457f` | 34, 55 | 18, 40 | 5.9 |
| Packed lists alone | `21fef04` | 30, 52 | 16, 34 | 6.3 |
| And leads by news, scouts, and draws saved up for a burst | `17b49e6` | 33, 54 | 14, 28 | 3.8 |
| The burst made by starting every slot's next search early | not kept | 36, 53 | 13, 27 | 3.9 |
| **Slots not held while catching up, so that a burst leaves none idle** | `c1a179e` | **34, 48** | **13, 29** | **3.7** |
| The same, asking for plain lists | | 38, 52 | 16, 33 | 3.9 |
| The same, packed, with 30% of nodes on ports of their own | | 36, 49 | 14, 25 | 3.9 |
| With all of them on ports of their own | | 38, 53 | 15, 28 | 3.9 |

Starting the searches early proved the reach at once, but then no slot drew for 6 s, and the crawl's last credits had no peers to be spent on.
The slowest empty disks in the last four rows differ by chance. The one that we read had lost its only honest seed to the same wave of restarts.

**Packed lists** were the planned cure, and are the smaller part of it: 2 s of a join and 4 s of a cold start. The lab puts every node on one port, which flatters them, hence `odd_ports`.
They stay because they cost no bytes and halve the lists that a settled network must send.

**A filter in the pull** was weighed on paper. A pull is 1,167 bytes of padding, enough to say which prefixes the caller knows, so that the reply could hold only others. With 12,000 known it would still pass 28% of the rest,
and a join would take about 105 lists where packed ones take 125. But the last few percent of news would be half dead peers, and fail its audits. A young node has too few verified peers for a filter to choose from. Not built.

## What a second reader broke

A reader who had not written the change attacked it in the one-node model of `internal/core`, with plain, packed and mixed lists.

| Fault | Seen as | Fix |
|---|---|---|
| A node loaded an old disk, stopped before it had served, and saved an aged size under a new date. That size then vouched for a dead memory. Older than this change, but the quick restart widened it | First views of 41 to 75% hostile | The memory keeps its date and its size until the node serves (`f6531d7`). Guessing the size from the memory (`59e29c7`) still left 38% for disks of 10 to 30 minutes |
| Attackers with spare hosts fed the crawl leads for ever, so that no drawn peer could end it. Scouts made it worse | Starts of 88 s among 12,000 prefixes (60 s before this change), and 220 s among 40,000 | Scouts follow only new prefixes, and after 40 s only drawn peers count (`0fd1230`): 46 s and 61 s. Attackers who stay visible had made it 74 s at 40,000, which was not measured again |
| A packed reply was accepted for any pull | By reading: attackers alone would gossip 361 tips | Dropped unless asked for (`b9a13a7`) |
| A warned newcomer lost its seed during the split | It never served | Outgrowing its side stands in for the seed (`fbd3ef4`) |
| A day-old disk ignored warnings | It served in the split | It counts as having no usual size (`fbd3ef4`) |

Three more readers each found a fault in the fix before theirs, all about how far a saved size may be trusted; [fault-check.md](../fault-check.md) has them.

So "the crawl needs no deadline" ([crawl.md](crawl.md)) was true of prefixes, and false of places.

The 125-node `exodus` test failed on one version of this change, at 15.1%. Over 200 seeds it fails 7 times both before and after, with worst windows of 14.35% ± 0.35: once a quarter of so small a network has gone, attackers
hold 13% of what is left, which is outside the promise. The test was left as it is. It passes today on its one seed, and any change to the random draws may fail it.

## The cold start is still dear

14,000 nodes in 11,000 prefixes, the hundredfold flood, seed 3:

| Pulls a second among young peers | Most packets a second into a node | Slowest start |
|---|---|---|
| 12, plain lists (`148457f`) | 3,135 | 54 s |
| **9, packed** | **2,635** | **51 s** |
| 6, packed | 2,167 | 57 s |

We expected packing to halve that peak. But a list may name only peers that its sender has heard from, and a node that is seconds old has not heard from 361. Letting it pass on audited hearsay would fill its lists,
and would also pass on whatever ghosts an audit missed. We did not try that.

## A crowd with one seed

The seed's open budget went to the flood, which left newcomers their prefix's quota of two pulls a second, and hundreds of them share the largest prefixes. Raising the quota would raise it for 1,200 hostile prefixes too.
But a newcomer needs only a way in, and 24 addresses cost the seed about what the cookie does that it sends to anyone. With 15,000 joining 6,000 in 10 s, the slowest fell from 86 s to 44, and the 99th percentile from 63 to 22.

## Not cured

`short-of-cpu` gives a node one turn a second at a socket that holds 512 packets. A busy node's replies are lost among the flood, and it refuses. A second socket for replies, chosen by a kernel filter, would beat the lab's flood,
but not one made of false replies. Pulling less would shrink the lab's flood, which follows the honest gossip, but not a real one. Neither was built; [overload.md](../overload.md) has what was.

## Wrong guesses

- That the count of lists was the bottleneck. It was about a quarter of the gain.
- That good disks were slow among liars. That figure had been published twice.
- That one warning view was enough to believe in a split ([catching-up.md](catching-up.md#a-newcomer-inside-a-split)). Attackers were a fifth of one view in 12,000, and that node lost 13 s.
