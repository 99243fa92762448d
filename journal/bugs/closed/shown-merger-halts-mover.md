# Installing what `network show` prints halts a node that moves

Fixed. Found by a tester of the operator's tools.

## How it showed

A change of keys had crossed the publication of a first map. A volunteer installed the merged text, required 18 for 10, and took no file from its peers.

## Cause

That text has the newest rotation and the highest serial, so it outranked every signed file. And an unsigned file gave only `min-prefixes`.

## Fix

The text names the newest file's serial, and ranks just under that. It gives each unit its floor, as a signed file does.

## Tests

`TestANodeThatStartsFromTheTextOfAMergerFetchesItsFiles`, `TestTheTextOfAMergerGivesANodeThatHasMovedItsFloor`.

## Cost

Such a node goes by the newest file alone for some seconds, as any newcomer does.
