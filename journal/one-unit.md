# One unit at a time, changed on a date

It replaces the moves of [one-family.md](one-family.md#moving-a-network), and the cap that followed the floor in [as-quota.md](as-quota.md).

## Problem

A floor counts in a *unit*: an address family, prefix lengths, and an AS map with its cap. In 0.8.2 a network changed its unit node by node. So for as long as one volunteer was late, the file had two floors, two dates and two timers, and `publish` had to guess what each floor did to nodes that it could not see.

A review of 9d205b9b gave 50 bug files to those 551 lines, 15 of them new since 0.8.0. Five were open. It also found a wrong answer. `SetNetworkFile` compared only the family, so a node that counted 47 single addresses took a file with `ipv4-prefix = 16`, and its floor fell from 37 to 9.

The cap on an AS was 2.5% of what a node required. A lower floor so gave a lower count, which justified a lower floor. The census searched for a floor that was right under its own cap, `publish` recounted under each new floor, and the gate rescaled its proof.

## The rule

A node counts only as its local settings say. It takes a floor only if the file that gives it counts in the same way, and otherwise has none, and refuses. `policy.Decide` is the one place that says so.

A change is announced in the file, by `next-date` and the keys that then replace others. On the date every node reads the file so. One whose local file has the same announcement changes while it runs, and forgets its sizes. The others are left without a floor.

## Options

Only the last was built. The rest of this table is reasoned.

| Option | Verdict |
|---|---|
| A file with only the new unit and floor, and a date. A node keeps its last floor until then | The first plan, and the smallest. Nodes of 0.8.2 would take that floor at the announcement, weeks early. The timer could not work, nor a loss be cured, until the date. A newcomer would have no floor for the unit in use. And volunteers who install early would change early, which is [the halt between families](bugs/closed/family-move-hides-addresses.md) again. |
| A date in the file, and the new unit in a second local file | Each file has one floor. But the second must enter the chain on the date, past any change of keys since, and one fast clock would publish it for everybody. It also needs a new flag, a new field and a new packaged path. |
| A restart on the date | Nothing to build, but it asks 50,000 volunteers to be awake. |
| **The next version, written ahead in the same file** | Chosen. The file holds a second number, but only one is in force, and there is one timer. 0.8.2 ignores the new keys. |

Who says when:

| Option | Verdict |
|---|---|
| The local file's date | No signed file has any say. But a change could not be called off: on the date, all who had installed it would refuse. |
| The file in force, either way | A stolen timer's key could take the map away from every node whose local file still names both units. That is most of them, for years. |
| The file in force, and never back (c8d9d955) | A tester called a change off. A node that was off over the date, and each newcomer with the announced file, changed at its start, then got the newer file, and refused for good. |
| **The same, once a size has held in the new unit** | Chosen. That takes 50 s, and the newer file comes sooner. The node keeps a tag of its unit beside its sizes. A thief can so still keep a newcomer in the former unit, if its local file names both. But all other nodes then refuse, so that is noticed at once. |

A node whose clock is ahead changes early, and takes the announced floor. One whose clock is behind changes with the timer's next file. Either has a floor that is right for what it counts.

The announced floor is scaled with each new floor before the date. Otherwise a growth in those weeks would leave too low a floor just when every node has forgotten its size.

## The cap

`as-cap` is part of the unit. With it went the search in the census, the recount in `publish`, and the gate's rescaling. Files of 0.8 lack it:

| Their cap is 2.5% of | Verdict |
|---|---|
| The local file's floor | No later floor moves it. But that is often the launch's: 15 where the network has 220, so an upgrade would halt the node. |
| The floor at the node's first run of this release | Old nodes and newcomers would count differently for ever. |
| **The floor of the file in force, and the first edit writes that down** | Chosen. `publish` doubts a file without a cap whose floor would move it. |

A node whose local file lacks the cap so takes it from a signed one. It refuses one over 5% of the floor, which bounds what a thief gains. A network that has since halved must ship a new local file.

A map that a volunteer adds to a network without one has no published cap, so its cap still follows the floor. Such a node may not publish floors, so nothing feeds back.

## Measured

From the date until the last node that has the file serves:

| Change | Where | Seconds |
|---|---|---|
| A first map, and a newer one | 24 nodes in virtual time, with three restarts around the date and three clocks an hour off | 8 and 8 |
| A first map | 24 daemons, two of them of 0.8.2, by the runbook's commands | 7 |
| Both families to IPv4 | 100 and 1,000 modelled hosts, whose clocks differ by 10 s | 16 and 16 |
| IPv4 to both | The same | 22 and 38 |
| IPv4 to IPv6 | The same | 24 and 38 |
| IPv4 to both, to IPv6, to IPv4, to both, to IPv4 | 16 daemons, each in a namespace with both families | 12, 8, 12, 11 and 8 |

A family that was not in use has to be learned from the seeds, so that change costs what a launch does. It was not run with more than 1,000 hosts.

The daemons of 0.8.2 served throughout, under the old floor. After the timer's next file they go by the higher of the new floor and their local file's, and by their usual size. So one that starts without state, from an old file, is protected less. To mend that, the file would have to keep both floors for good.

## What failed

- **Every new map forgot the sizes.** A test that gives a node a map of its operator's choice during a cut then required 8 prefixes, and not 16. Such a map comes with no floor, so it is nobody's word on the size. Only a map that is named by its hash changes the tag.
- **A node went on counting the old family.** Replies that were under way at the date entered the new memory: 26 prefixes where there were 20, and in a change to IPv6 a sample from IPv4. A request to a host that no longer counts now ends as if unanswered.
- **The tag was not enough.** A volunteer who upgrades from 0.8.2 after the date has sizes without a tag, and they would halt the node. Raising `shrunk-at` on the date was meant to cure that. On daemons it did not: a size from 0.8.2 that is later than the last confirmation counts as seen under that word, so the node required 19 of its 14 prefixes. The files that it had kept can't tell in which unit it counted, since it keeps earlier ones for its peers. So the file states it, as `unit-since`. 0.8.2 can't start from a file with that key, so its sizes are from before. `shrunk-at` still rises, for a change of only the cap.
- **The cap was compared even without a map,** so each new floor started the census afresh. That was found by reading.
- **The scaled floor fell under 8** after a loss in a small network, and the doubt about that refused the cure. It now stops there.
- **Making the map part of the floor's topic** would have saved a dozen lines. But `asmap=none`, published beside a cure, would have taken the cure back.

## Cost

A thief of the timer's key can bring the date forward. The nodes that have changed then stay so, and serve under the announced floor, but the timer needs a node that has not, until the true date.

A late volunteer gets no samples from the date on, and every node refuses for some seconds. Publishers can't see who has installed the file. A node that has not made a move of 0.8 refuses once it is upgraded, as does one with an older map than the file names.
