# A map that comes during a cut halts the node after it

Fixed. Found by a tester of the operator's tools.

## How it showed

A network had 11 homes and three clouds of ten /16s. Two homes with the usual size 40 were cut off from the clouds. 100 s later one got an AS map by `reload`, and the other at a restart. The cut healed, and 80 s later both still refused, with 13 live prefixes and usual sizes of 17 to 21.

The mirror case is worse. In a test, a node on the cloud's side ended with a usual size of 3 or 7 where 10 was right, so under a stale floor it would serve in a cut.

## Cause

The usual size is converted by the ratio that the remembered hosts give. In a cut the node forgets the far side, so the ratio leans to that of the near side.

## Fix

When a node refuses, or remembers fewer prefixes than its usual size, it keeps a host of each range that it knows or has just lost. Until it is whole again, those that go missing count for a conversion, and are saved with its memory.

## Test

`TestAMapThatComesInACutConvertsTheWholeUsualSize`, from both sides, with and without a restart. Four of 24 daemons in such a cut all got the right size, and served after it.

## Cost

24 bytes a range while a node is short of its usual size. Its saved memory then holds dead hosts, up to the number of ranges that it has lost.

## What did not work

Copying only the memory at that moment. A node of a small network has by then forgotten half of the far side.
