# Counting one address family

## Problem

The floor counts IPv4 and IPv6 prefixes together, and a host with only IPv4 must meet all of it, since attackers can put every prefix of theirs in one family.
With 24 hosts, of which 10 had IPv6 too, the census of dc743fb suggested a floor over the 24 IPv4 prefixes. Every host with only IPv4 halted under it, and the census then said that it suited.
A host with both families also held two prefixes, and so two shares.

## Options

| Option | Verdict |
|---|---|
| Suggest no more than IPv4 can meet | With 30% of the prefixes in IPv6 that is 56% of them all, and a tenth gets 18% in a cut. Not built. |
| A floor for each family | An earlier release had it, and [attackers got up to 23%](bugs/closed/k4-one-family.md). |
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

## A second reading

Two ways gave the lower floor to a node that counted both families, and fa044cc4 ends both. One was the first layout above. The other was the library's `SetNetworkFile` with an unsigned file, which is now refused. The daemon's `reload` already refused it.

The runbook was then run on 17 daemons, 10 of them with IPv6, under a floor of 20 that had halted the other 7. Two of dc743fb and one of this release never moved.

| Step | Moved nodes | Those that never moved |
|---|---|---|
| The move | Served, also with only IPv4, under a floor of 13 | Served, under 20 |
| The timer's next run | Their usual size of 25, from both families, no longer counted | The same |
| Five nodes are killed, then one unforced `network update` | Served again within 11 s, under 9 | The same |

Three things stay:

- The timer's first run after its node has moved can raise the floor by one step, towards the old usual size.
- The floor of nodes that never move follows growth only once the other overtakes it. They rely on their usual size, which one of dc743fb drops when a loss is published.
- A node that ignores publishers goes by `min-prefixes` even after it has moved, and may need a floor of its own.

The test of every setting rightly leaves out the second floor, which reaches the daemon only in a signed text.
