# After a thief has changed the unit, `rotate --from` advises keeping his floor

Fixed. A lead from a tester of signed files.

## How it showed

A stolen timer's key published `family=both` and the floor 8. The manual's command asked for the right family, then for both floors, and then refused, advising `min-prefixes = 8`. Only `--force` worked, which turns off every other doubt. A map or a prefix length did the same.

## Cause

The doubts about moves took the file in force for true, and so protected nodes that had moved. No node follows a thief's move, since the unit comes from its local file.

## Fix

Once the publishers have said which unit is right, they are not asked for the floors of the other. And a change that replaces a key and goes back to a file with a floor for its node's own unit is not doubted as a move. Its floor is checked as usual.

## Tests

`TestAThiefsMoveIsTakenBackWithoutForce`. Among 14 daemons, the command then worked unforced after a change of family or map. The first fix missed a theft during the publishers' own move, which a tester of the calls found: `TestOnlyAThiefsMoveIsDisownedDuringThePublishersOwn`.

## Cost

A thief's `moved-min-prefixes` in the nodes' own unit looks like a real move, so dropping it needs `--force`. Publishers who name the wrong unit while they replace a key call off their own move. Nodes that have moved then require at least the floor of their local files. If the thief has halted a node that is too young to have a usual size, a change of keys there still needs `--force`.
