# In a small network, some nodes of a crowded /24 are hardly sampled

Fixed. Found by rerunning the script of [fast-draws-starve-crowd](fast-draws-starve-crowd.md).

## How it showed

Among 11 prefixes, one of 30 daemons in a /24 went unsampled for 125 s, at 40 draws a second. In every run a fifth of the 30 were far behind the rest, at 20 draws too.

## Cause

Four subnets share a prefix's four places in a memory, so each node keeps about one host of the 30. Some hosts are in no memory, and only contests seat them.

A caller was entered only in the contest at its prefix's latest seat. Among 11 prefixes each has 38 seats, and one is the latest for half a second, or a quarter at 40 draws. So few first contests had an entrant, and hardly any later ones. At 40 draws a winner also sits for only 5 s, and about half are not dealt.

## Fix

A caller is entered at each of its prefix's seats, and a host that a list names [at one](hearsay-enters-all-seats.md). Samples move only within a prefix.

Attackers can then have three contests at each of their seats, as in a large network. Answering those late made the link seem full for up to 10% of the time, which calls off a node's soundings. It did so for 4% among 1,000 prefixes before this fix. So a contest's reply no longer counts toward that.

| Ten prefixes of one node, and the crowd | Before | After |
|---|---|---|
| 30 daemons, 40 draws: the fewest rounds that one was in, in 125 s | 1, 4 and 4 | 70 and 82 |
| Model of 30, 5 minutes, 4 seeds: the longest wait at 20 draws; at 40 | 43 s; 102 s | 10 s; 20 s |
| Model of 100, 2 seeds before and 1 after | 79 s; 162 s | 21 s; 52 s |
| Model of 240, 1 seed | Not run | 47 s; 78 s |

Contests are still few for a whole /24 beside ten nodes. At 40 draws the least sampled of the 240 had 16 seats in 5 minutes, so by arithmetic it waits 2 minutes about once in 500 times. That is the shortage of [any great crowd](../open/k15-crowd.md).

## Tests

`TestEveryHostOfACrowdInASmallNetworkIsSampledOften` and `TestContestsGainAttackersNoSamplesAndNoSayInLateness`.

## Cost

That network makes 1.3 more challenges a node and second. A node with a /24 of its own beside the crowd gets fewer samples than before, but [keeps the half that goes by /24](crowd-keeps-seat.md). A node looks through its slots for each caller from a crowded prefix that has a seat.
