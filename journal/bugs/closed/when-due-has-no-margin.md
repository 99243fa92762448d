# `WhenDue` hands over peers with milliseconds left

Fixed. Found by a tester of the clients.

## How it showed

A loop came 0.4 to 0.9 s late for every other round. Of 683 rounds, 24 had a peer with under 200 ms left, and one 24 ms.

## Cause

`WhenDue` checked only that no peer had expired. The client's margin had been applied up to 4 s before. A round that expired while the loop was late also passed for a step of the date, and all that were held were drawn again.

## Fix

It applies the margin of 250 ms as it yields. A round that lacks it while the loop is busy is dropped alone.

The property of clocks then showed that a date which had just been set back hid a freeze from it. It now counts steps forward as time, as the Go client does.

## Tests

`TestWhenDueLeavesALateReaderTheMarginAndDropsOnlyWhatLacksIt` and `TestADateThatWasSetBackHidesNoFreezeFromWhenDue`.
