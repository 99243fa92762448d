# `check` passes a state that stops a start

Fixed. Found by a tester of the operator's tools.

## How it showed

A node of 0.7.1 ran with a `network` file that it could not read. The package's check passed, and the upgraded node did not start.

## Cause

`check` ignored the errors on which a start now fails.

## Fix

It reads both files as a start does, unless it may not even read the key.

## Tests

`TestCheckRefusesAStateThatWouldStopAStart`.

## Cost

None.
