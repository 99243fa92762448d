# The manual's scout for a lower cap advises the floor of the old one

Fixed in the manual's command. Found by a tester of the operator's tools.

## How it showed

Among 40 nodes, a scout with a lower cap counted 36, and advised the floor 32 where 29 was right.

## Cause

Its peers' stated sizes don't say under which cap they were counted, so it believed their 40. A node advises no floor under what it requires until that has held for an hour.

## Fix

The scout has `--min-reach 0.01`, so it goes by its own count. The cap [can't join the unit's tag](lower-cap-keeps-old-sizes.md#fix) while nodes of 0.9.1 run.

## Test

The tester's script, with that flag added. No test of the project runs the scout.

## Cost

None. A scout without the flag still gives the old advice.
