# Following a growth publishes an announced floor that halts the network on its date

Fixed. Found by a tester of the operator's tools.

## How it showed

A network of 26 had outgrown its floor of 13, and announced a map with the right floor, 20. `network update` then raised the floor to 20, and the announced one to 31. From the date on no node served.

## Cause

The announced floor moved with the floor, also when that was only corrected. And `publish` did not judge a value that a command had derived.

## Fix

An announcement states for how large a network its floor is, and the floor moves with that. `publish` judges it whenever it rises. The options are [with the decision](../../judging-files.md#the-announced-floor).

## Tests

`TestToCorrectAnOutgrownFloorLeavesTheAnnouncedOne`, `TestDoubtsAboutTheUnit` and `TestNoCommandOfTheManualThatSucceedsStopsANode`.

## Cost

One more field in a file's kept line. A command of 0.9.1 drops it, and its file is then doubted only if the node's count rules it out.
