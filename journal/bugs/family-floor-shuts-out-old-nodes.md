# A family's floor that is left in the file shuts out nodes of the last release

Open. Found by a tester of the operator's tools. It came with 32f5efc.

## How it showed

Ten of twenty daemons were of b4fec10. The file had `min-prefixes = 12` and `min-prefixes-ipv4 = 7`. At an upgraded node, the runbook's commands raised the floor to 16, as the census advised, and then replaced a key. Both succeeded. The ten older nodes took neither file, and went on trusting the replaced key. That showed in two runs of two. Without the family's floor all twenty took both.

## Cause

The last release refuses a file in which a family's floor is under half of `min-prefixes`. This one says that the key has no effect, so a publisher may well leave it, and neither `sign` nor `publish` makes that check.

## Test

`TestAFileThatTheLastReleaseRefusesIsPublished` shows it.
