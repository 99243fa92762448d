# A loop over WhenDue that hung kept its stream's place

Fixed. Found by a tester of the clients. It is what remained of [hung-readers](hung-readers.md).

## How it showed

Three processes had 23 loops each that hung. For all of 33 s the daemon refused three newcomers a stream. Loops over `Rounds` and `Polls` were displaced at once.

## Cause

`WhenDue` reads its stream on another goroutine, which went on asking for rounds.

## Fix

It stops reading once the loop has been busy for 5 s beyond an interval, and the daemon then sees a reader that has stalled. When the loop is back it drops the rounds that it holds, since a refusal may have withdrawn them.

With all those taken back at once, the seats that the reader had met came first, and one that stalled for 6 s met 0.96 as many peers as it should. Seats that it has never met now come first, and it meets 0.99. The refusal of a stream now names the limit for all processes too.

## Test

`TestStreamOfALoopThatHangsIsNotRead`, and `TestSlowReaderOfWhenDueMeetsAsManyPeersAsIndependentRoundsDo` for the order.

## Cost

After such a stall the loop can wait a look-ahead for its next round, or get its first rounds with less notice for dialling.
