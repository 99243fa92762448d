# `network rotate --from` drops the AS map

Fixed. Found by a tester of the operator's tools.

## How it showed

The trusted file was from before the network had a map, and the change named none.

## Cause

All settings came from that file, unseen.

## Fix

Only the publishers know whether they or the thief changed the map, or anything else that a floor counts by. So the command names each that differs, and asks for its value. `--force` would skip that, so a change no longer needs force at a node that only a thief's floor has halted: one that reaches the new floor and four fifths of its usual size.

## Tests

`TestTheMapStaysBesideTheFileAndIsNotDroppedUnasked`, `TestANodeThatOnlyItsFloorHaltsMayChangeKeys`.

## Cost

None.
