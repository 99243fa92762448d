# Moving an announced date takes back an accepted loss

Fixed for a node that has missed the cure. Found by a tester of the operator's tools.

## How it showed

Alice accepted a loss. At a node that was cut off, Bob moved the date of an announcement. After the heal the former floor was back, and no node served.

## Cause

The announcement and the floor are one topic, so his file had the last word on both.

## Fix

`publish` doubts a change of the announcement that gives no floor, at a node that refuses or is under its floor. One that has missed the cure of a loss is always such a node.

A topic of its own would be cleaner. But nodes of 0.9.1 would merge such files in another way, and the announced floor goes with the floor.

## Test

`TestJudgeLooksAtWhatAFileWillDo`.

## Cost

In a halt, a new date needs `min-prefixes` too. Two such files that are published within seconds, at nodes that serve, are still rivals: one wins, and the other's node logs that.
