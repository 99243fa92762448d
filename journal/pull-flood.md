# Lists that a flood can't buy

## Problem

Under the hundredfold flood a node sent 946 bytes a sample, and about 200 without. Nearly all the rest was full lists: 16 a second for fakes with cookies, and 8 for forged sources, of which a third party got 384 MB/s.

## Options

| Option | Verdict |
|---|---|
| **No list without a cookie** | Built. An honest puller has one from the holder's answer, or pings first. A forged pull draws 51 bytes for 1,200 |
| A quota for each prefix, and a brief list beyond it | By arithmetic, 1,220 hostile prefixes at one list in 10 minutes are cheap, but a fifth of honest gossip would be brief: a large prefix pulls from a lone node every 22 s |
| A list only for a cookie that came in an Answer | It would beat the lab's attackers, who ping for theirs, and no real one |
| **Packed gossip in half a packet, for anyone; whole packets by turn** | Built. 169 addresses where there were 194 |

At 2,000 nodes in `tessellate`, seed 1: 765 bytes a sample at a150881, and 438 at 5fd7204 with a cold start that was still dear. [Later figures](earlier-figures.md#traffic) are of real hosts.

Writing a slice scans the memory. At first a caller over its allowance got a short one, and the flood bought 20 scans a second, 9% of a simulation's time. It now gets a cached list.

## Left

Brief lists (178 bytes) are not rationed, since a seed in a flash crowd must give every newcomer a way in. So 200 proven pulls a second, twelve times the lab's flood, buy 690 bytes a sample: 22% of what they send.

## What the turns cost a crowd

The slowest starts at 50,000 nodes were 51 to 59 s, and nobody knew why. With a threefold flood the slowest was 46 s, so our quick runs hid it; so did smaller networks, which have no large prefixes.
A quarter of 50,000 nodes live in prefixes of over 100. In a cold start each makes about 300 pulls, so a prefix of 500 pulls a lone node 13 times, and a hostile prefix about 11. No quota by prefix can tell them apart,
and the flood drains the common allowance. A crowd of 2,500 thus learnt the network from brief lists: 34 addresses, 8 times a second.

| | Commit | Run | Slowest start |
|---|---|---|---|
| One turn for all whole lists, which we took for a simplification | a087076 | `liars`, 9204; `tessellate`, 9201 | 56 s; **64 s** |
| A turn for slices again | c2c2b04 | With the crowd, 9205 | **67 s**, and two more over 60 |
| Slices asked for in every crawl, a brief list can be news, and a young node's brief list has 140 addresses | draft 7 | The same two seeds | 49 s; 50 s |

Turns by subnet were weighed. The lab's attackers have 31,000, so most of their pulls in a cold start would be first ones too.
The longer lists cost 25 to 50 bytes a sample over a run (429 to 455 with the crowd; 466 to 519 in `tessellate`, which also got its turn for slices back), and doubled what the busiest seed sends. We took the promise over the goal of 400.
The crowd's run starved 3 nodes before and 4 after, each due under 20 samples; an earlier core starved 1 on another seed. We do not know whether that is chance.
