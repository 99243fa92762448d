# A leftover family floor makes nodes of the last release refuse every later file

Fixed. Found by a tester of the operator's tools, in the fix of [k4-one-family](k4-one-family.md). No release had it.

## How it showed

Ten of twenty daemons were of b4fec10. The file had `min-prefixes = 12` and `min-prefixes-ipv4 = 7`. At an upgraded node, the runbook's commands raised the floor to 16, as the census advised, and then replaced a key. Both succeeded. The ten older nodes took neither file, and went on trusting the replaced key. That showed in two runs of two. Without the family's floor all twenty took both.

## Cause

The check went with the setting, but earlier releases still make it.

## Fix

`sign` and `publish` doubt such a file, and say to delete the key.

## Test

`TestAFileThatEarlierReleasesWouldRefuseIsDoubted`.

## Cost

None.
