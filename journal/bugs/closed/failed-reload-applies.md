# A refused reload changes the floor

Fixed. Found by a tester of the publishers' tools.

## How it showed

With an EIO at the map's second opening, 28 of 28 refused reloads changed the floor.

## Cause

The reload applied the network file, and then read the maps again.

## Fix

`Node.PrepareReload` reads, and returns a step that applies all without a file. A reading that takes over 4 s is thrown away, so a hung file holds up no other change.

## Tests

`TestAReloadWhoseMapHangsAtAnyReadingChangesNothingAndHoldsUpNothing`.

## Cost

The maps are still read twice, once as `check` does, but both times before any change.
