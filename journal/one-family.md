# Counting one address family

## Problem

The floor counts IPv4 and IPv6 prefixes together, and a host with only IPv4 must meet all of it, since attackers can put every prefix of theirs in one family.
With 24 hosts, of which 10 had IPv6 too, the census of dc743fb suggested a floor over the 24 IPv4 prefixes. Every host with only IPv4 halted under it, and the census then said that it suited.
A host with both families also held two prefixes, and so two shares.

## Options

| Option | Verdict |
|---|---|
| Suggest no more than IPv4 can meet | With 30% of the prefixes in IPv6 that is 56% of them all, and a tenth gets 18% in a cut. Not built. |
| A floor for each family | An earlier release had it, and [attackers got up to 23%](bugs/k4-one-family.md). |
| Count a host once, by its key | Keys cost nothing, so an attacker shows two. Not built. |
| Let a signed file change the family | Whoever holds the keys could then choose the family in which they hold most. Not built. |
| **The local file says that only one family counts** | Chosen. The promise is then about a tenth of that family's prefixes. |

A node that counts one family calls nobody in the other, and remembers no caller from it. That reuses the rule for a host without a route.
In a model of those 24 hosts, the 10 then have their 42% of the samples to within two points, where by arithmetic they had 59%.

## Moving a network

A node still answers in the other family. Otherwise each node that moved would take a prefix from those that had not, and they would halt.

The file that announces the move reaches every node by itself, but its floor is in the new unit, and too low for a node that still counts both. So it has two floors.

| Layout | Verdict |
|---|---|
| One floor; a node that has not moved keeps its local file's | That is often the floor of the launch. Not built. |
| One floor; such a node refuses the file | It would miss every later change of keys. Not built. |
| `min-prefixes` in the new unit, and `former-min-prefixes` (6fcdf9b1) | Nodes of dc743fb ignore the second key, and count both families under the lower floor. `publish` can't wait for the last of them, since it can't see a few. |
| **`min-prefixes` stays, and `moved-min-prefixes` is new** | Chosen. The cost is that the file keeps both keys, so the commands take a floor that is given alone for the second. |

## When the census says so

| IPv6 prefixes | The right floor, of the IPv4 prefixes | The census |
|---|---|---|
| Over 6% | Over 85% | Suggests it, and says to choose a family soon |
| Over 11% | Over 90% | Suggests no new floor, and gives the settings for one family. `publish` refuses to raise the floor so far. |

The first limit was 95%, to leave publishers more time. One modelled node among 200 or 3,000 prefixes, with 2% loss and no churn, refused in none of 2,700 seconds even at 98%.
But with churn a node counts by sampling, and is promised to serve only under 91%. So the limit is the 90% that holds for any floor. Attackers with a tenth of the prefixes can bring on the warning, but not by themselves the refusal.

The first plan had `suggestedMinPrefixes` be zero there. The last release's timer script moves the floor toward that figure, so it would have lowered it by 2% a day for ever. It is the floor in force.
