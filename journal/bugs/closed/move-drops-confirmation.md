# A move takes away the confirmation of the nodes that have not moved

Fixed. Found by a tester of the operator's tools.

## How it showed

After an accepted loss, `network set asmap=FILE moved-min-prefixes=12` halted all 18 nodes without the map again. Now all serve.

## Cause

Only some spellings of a move wrote `unmoved-confirmed`, and a node checked only its own unit's date.

## Fix

Each move carries the date over, and [one rule](moved-floor-unchecked.md) doubts a file that takes back any unit's.

## Tests

`TestNoSlipAtAnyNodeGivesAnotherUnitTooLowAFloorOrAnEarlierDate`.

## Cost

None.
