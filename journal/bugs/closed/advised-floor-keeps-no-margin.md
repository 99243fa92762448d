# The lower floor that the census advises gives no margin back

Fixed; no release had it. Found by a tester of the operator's tools.

## How it showed

Of 41 daemons under a floor of 32, 5 left. The census advised the floor 28, since "a small loss would halt the network". Once that was published it said "nothing to publish". But all still required 32, four fifths of their usual size. When 4 more left, none served.

## Cause

[No floor lowers the usual size](floor-step-drops-usual-size.md). The census named `shrunk-at` only in a halt, and judged the floor, not what the node requires.

## Fix

The census and the comparison name `shrunk-at` with each lower floor. While the floor is right and the usual size makes the node require over 90% of the live prefixes, the census says so, and names it again.

## Test

`TestAdviceAfterASmallLossNamesShrunkAtUntilTheMarginIsBack`. The tester's script publishes the floor alone, whatever the census says, and so still halts. It passes once it does as the census advises.

## Cost

A publisher who lowers only the floor, as was enough in the fifth release, has the margin back once the usual size has faded, which is by about 1% an hour. `publish` does not refuse such a file while its node serves, since the timer's steps are such files. `status` says nothing of it, but `PeersampleReachLow` fires.
