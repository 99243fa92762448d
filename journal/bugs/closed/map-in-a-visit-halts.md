# A map that is installed during a visit counts the visitors

Fixed in fd97b401: no size is converted. A map that takes a fifth off the count is a loss like any other, which [a confirmed floor](../../confirmed-floor.md) accepts. Found by a tester of the operator's tools. What follows is from before the fix.

## How it showed

Of 24 daemons, nine were in one cloud. Six more came from other providers for 25 s, and three nodes got an AS map meanwhile. Their usual size became 21, where the lasting network counts 15. They still refused 90 s after the visit, in three runs of three, and that size does not fade in a refusal. Nodes that got the map before the visit went on serving. `reset-reach` is the documented cure.

## Cause

`Usual.Convert` keeps the usual size up to what is live in the new unit, and that includes a crowd which has just come.

## What was weighed

The node does not know which hosts its usual size was of. If the visitors are the cloud's, the size must stay, or [the node serves in a cut](map-after-visit-lowers-size.md). So it takes the higher reading. A copy of the hosts from when the size last held would tell the two apart, in every node's memory and on its disk. That was not built, since it mends little. A memory is nearly always larger than the usual size, by its dead hosts and by hearsay, so it does not show when a visit begins. An old copy is no help either: where homes have since replaced a cloud's tenants, it gives too low a size, and the node serves in a cut.

A second reader thinks that a fix exists: note when each prefix came alive, and convert the size by the longest-lived ones, as many as the size counts. Visitors are the youngest, whether they are the cloud's or not.

## What did not work

That was built, with the ages in memory only. So was a variant that leaves out what has come since the live prefixes were last at the usual size, and counts each one that has left since then in full. These are the usual sizes after the map, in two runs each on a simulated network:

| Before the map | Right | As now | By age | The variant |
|---|---|---|---|---|
| Six homes visit 12 homes and 8 tenants | 13 | 19 | 13 | 18 |
| The same, and the map comes by a restart | 13 | 19 | 19 | 19 |
| 16 tenants visit 15 homes | 15 | 15 | 15 | 15 |
| Then 8 of the homes move to other prefixes | 15 | 15 | **8** | 15 |
| 3 of the 15 are away, and return just after the 16 tenants came | 15 | 15 | **13** | **13, 14** |

Visitors are not always the youngest: a home that moves or returns is younger. The size then falls with no operator's word, in one case to the 8 at which [nodes served in a cut](map-after-visit-lowers-size.md). That is worse than a halt which `reset-reach` ends, so neither was kept, and no ages went to the disk.

## Tests

`TestAMapThatComesDuringAVisitStopsNobodyWhoseFloorIsConfirmed`.
