# The upgrade halts a network that has a map and many small providers

Open. Found by a tester of the fix of [cloud-escapes-cap](cloud-escapes-cap.md), whose old bug was worse.

## How it showed

40 daemons of b4fec10, each in a random route of the real map, had that map and a usual size of 39. Upgraded, they counted 28, and all refused. With a floor of 22 published first, 39 refused. Without a map all served.

## Cause

A shared range now goes to its widest AS, and small providers mostly lie in such ranges. The usual size that b4fec10 saved has no weight, so it is not converted.

No fix was tried. Converting it needs what b4fec10 counted for the saved hosts, and whether it had the map, which its memory does not say. The changelog gives the cure: a lower floor first, and `reset-reach` after each upgrade.

## Test

`TestAnUpgradeKeepsAUsualSizeThatTheSameHostsCanNoLongerMeet`.
