# After a pause, WhenDue yields rounds whose time is long past

Fixed. Found by a tester of the clients.

## How it showed

Five pauses of 3 s gave nine or ten rounds that had been due up to 2.25 s earlier.

## Cause

A round counted as overtaken only if the next was already held, and after a pause that is still in the socket.

## Fix

A round is dropped once an interval has passed since it was due.

## Test

A new case of `TestRoundsAreHeldUntilDue`. Two older cases had expected such a late round, and now come to the same points sooner, or with one more round.

## Cost

A reader that is an interval late loses the last round of a stream too.
