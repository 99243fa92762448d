# After a suspend, different polls have one number

Fixed. Found by a tester of faults outside the program.

## How it showed

`StreamPolls` repeated numbers after a suspend.

## Cause

The server did not count by the node's clock.

## Fix

It now does.

## Tests

`TestPollsNumbersRiseAfterASuspend`.

## Cost

Not measured.
