# A growth is followed at once

## The problem

A trial grew a rehearsal from 20 nodes to 30. For six minutes the runbook's `network update` failed with "the floor of 16 is under 70%… if that is meant, give --force". With `--force` it confirmed the old floor: 24, for 44 prefixes.

The comparison left a sudden growth out of its floor, so that nobody would follow a visit. The check before publishing counted it. [The one verdict](floor-verdict.md) had been given two different sizes.

## Options

| Option | Verdict |
|---|---|
| Say "the growth is too recent; use `network set`" | Not built. The runbook would have two commands for one job, and newcomers a low floor meanwhile |
| **Advise four fifths of the count, always** | Built. The command works in the first minute, where it did in the seventh |

Holding the floor back protected nothing any more. A node goes by the largest size that it has seen hold, so visitors who leave halt it whatever the floor is. The warning of a sudden growth stays, and the timer still does not move the floor during one.

Censuses from before a growth are refused by the publishing node's own count, and no force helps.

## Who is new

The same trial was told to find out who held 15 new prefixes, and the table of the ten largest holders had 3 of them. Twelve hostile prefixes at one cloud showed as "1 prefix, 3.3%", like any volunteer.

So the census has two more lists of 20: the holders with the most hosts beyond what they count for, and those with the most prefixes that are new within an hour. Both rest on answered draws, so ghosts add noise but nobody's name. The hour costs a second table of arrivals, of at most 40 kB.

Draws show few of a large cloud's prefixes, and favour the proven ones. So its uncapped size is a range, from those that answered to those that the node has heard of. Hosts are those that answered in 5 minutes, which in a large network is a lower bound.

## Two small ones

A network that grew to 45 and shrank to 29 was told that it had grown, since the signal took the mean of the last four points at which the node served. It now goes by the present count if that is lower.

`largest_holder_share` made 40 series for three nodes in 14 minutes, since chance picked its label. It now names only a holder that is large.
