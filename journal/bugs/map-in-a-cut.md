# A map that comes during a cut halts the node after it

Open. Found by a tester of the operator's tools.

## How it showed

A network had 11 homes and three clouds of ten /16s. Two homes with the usual size 40 were cut off from the clouds. 100 s later one got an AS map by `reload`, and the other at a restart. The cut healed, and 80 s later both still refused, with 13 live prefixes and usual sizes of 17 to 21. That showed in two runs of two. Without the cut both had the usual size 13, and served.

## Cause

`Core.SetRules` and `usualUnder` convert the usual size by the ratio that the remembered hosts give. In a cut the node forgets some of the far side, so the ratio leans to that of the near side. The size does not fade while the node refuses.

By the same cause, a node whose near side is the clouds should end with too low a size. That was not run.

## Test

`TestAMapThatComesInACutLeavesTheUsualSizeTooHigh` shows the wrong size.
