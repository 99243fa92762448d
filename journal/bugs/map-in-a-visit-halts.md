# A map that is installed during a visit counts the visitors

Open. Found by a tester of the operator's tools.

## How it showed

Of 24 daemons, nine were in one cloud. Six more came from other providers for 25 s, and three nodes got an AS map meanwhile. Their usual size became 21, where the lasting network counts 15. They still refused 90 s after the visit, in three runs of three, and that size does not fade in a refusal. Nodes that got the map before the visit went on serving. `reset-reach` is the documented cure.

## Cause

`Usual.Convert` keeps the usual size up to what is live in the new unit, and that includes a crowd which has just come.

## What was weighed

The node does not know which hosts its usual size was of. If the visitors are the cloud's, the size must stay, or [the node serves in a cut](map-after-visit-lowers-size.md). So it takes the higher reading. A copy of the hosts from when the size last held would tell the two apart, in every node's memory and on its disk. That was not built, since it mends little. A memory is nearly always larger than the usual size, by its dead hosts and by hearsay, so it does not show when a visit begins. An old copy is no help either: where homes have since replaced a cloud's tenants, it gives too low a size, and the node serves in a cut.

A second reader thinks that a fix exists: note when each prefix came alive, and convert the size by the longest-lived ones, as many as the size counts. Visitors are the youngest, whether they are the cloud's or not. That was only reasoned, and needs an age for each prefix in memory and on disk.

## Test

`TestAMapThatComesDuringAVisitCountsTheVisitors`.
