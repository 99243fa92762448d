# Dropping the map, or a longer prefix, halts nodes of 0.7.1

Fixed. Found by a tester of the operator's tools.

## How it showed

`network set asmap=none min-prefixes=24` needed no force, and halted all 22 nodes of 0.7.1.

## Cause

Those take `moved-min-prefixes` whenever their family is the file's. The manual said that such a change needs force, but 0.8.0 let any move through that had the key.

## Fix

A new move that keeps the family and changes the floor needs force, and the message says to upgrade all nodes first. A first map and the calling off of a move halt nobody, and pass.

## Tests

`TestAMoveThatWouldHaltEarlierReleasesNeedsForce`.

## Cost

It needs force even when all have upgraded. A key that 0.7.1 ignores would not, but 0.8.0 would ignore it too, and leave its moved nodes the narrower floor.
