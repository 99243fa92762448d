# The timer publishes a file without the AS map

Fixed. Found by a tester of the publishers' tools.

## How it showed

The timer's node had an unsigned first file among its own settings. The next file lacked `asmap`, `asmap-sha256`, `votes` and `private`.

## Cause

The daemon made up the network's file from a list of some of its keys.

## Fix

It starts from all of them, and takes out what is the node's own.

## Tests

`TestTheNextFileKeepsTheSettingsThatANodeHasAmongItsOwn`.

## Cost

None. This adds no doubt about a publisher who removes such a setting.
