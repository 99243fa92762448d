# After a suspend, different polls have one number

Fixed. Found by a tester of faults outside the program.

## How it showed

`StreamPolls` repeated numbers after a suspend.

## Cause

The server did not count by the node's clock.

## Fix

It now does.

## Tests

The tester's script passes. The project has no test of it yet.

## Cost

Not measured.
