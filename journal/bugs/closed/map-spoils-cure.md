# With an AS map, `network update` can't end a halt

Fixed. Found by a tester of the publishers.

## How it showed

After a loss of half, censuses advised a floor of 200. The command refused it, and under force nodes counted 173 and stayed halted.

## Cause

The advice was four fifths of a count under the old cap, but the cap falls with the floor. The check of `publish` worked that out from the memory, which was full of the dead.

## Fix

A census lowers its suggestion until it is four fifths of the count under its own cap, by its answered draws. A comparison takes the median of those, and `publish` uses the same draws.

## Tests

`TestTheFloorThatEndsAHaltIsRightUnderItsOwnCap`.

## Cost

None.

## What failed

At first a provider was over the cap only if that many of its prefixes had been drawn. A tester of maps showed that this fails from 5,000 prefixes. Letting its draws decide [advised too low a floor](census-floor-spirals-down.md), so the memory now does.
