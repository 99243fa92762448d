# After a loss, an advised move that keeps the old floor ends no halt

Fixed. It came with [the fix for a move that confirmed an outgrown floor](move-confirms-outgrown-floor.md), and was found by a tester of that.

## How it showed

20 daemons had 38 prefixes in both families, under a floor of 18 whose confirmation had lapsed. Eight left, and all halted for their usual size. The censuses advised a move to IPv4 with `min-prefixes = 18`. That command exited with 0, and no node served, in four runs of four. Before that fix all 12 served within 13 s.

The same command, run again, confirms the old floor and ends the halt. With a floor of 15, which is under 70% of what is left, that second run is refused, and the census still advises 15.

## Cause

A move's first step confirms the old unit's floor only if it lowers it, and `Verdict.Choice` lowers it only if it is too high.

## Why it was first left

No attempt was made. The old bug gave unfair samples and this one is a halt, so that fix stays. `Choice` should give a halted network the right floor for its count, and that should be confirmed whether or not it falls.

The tester also read that a node which already counts one family does not check the confirmation of a lowered old floor. That was not run.

## Fix

Moves gave way to [a change on an announced date](../../one-unit.md), which is no longer advised as a cure. After a loss the censuses suggest the right floor for the unit in force, even if hosts with only IPv4 can't meet it, and `network update` accepts the loss. The advice to count one family comes beside that.

## Tests

`TestAFloorThatHaltsIPv4IsDoubted` lets that floor through at a halted node, and the census's tests of families check the suggestion.
