# The timer takes back a person's confirmation

Fixed before it was released. Found by a tester of [merged files](../../files-at-once.md).

## How it showed

After `network set confirmed=NOW` at a node that had missed two runs, 14 of 14 nodes had the timer's earlier date.

## Cause

A date alone counted as a step of the timer, so that it could undo no floor.

## Fix

It sets the floor, which removes that exception.

## Tests

`TestAPersonsConfirmationOutlastsTheTimersRuns`.

## Cost

It can now win against another person's floor, who is told.
