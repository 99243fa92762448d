# `check` prints a floor that a saved file has replaced

Fixed. Found by a tester of the publishers' tools.

## How it showed

It printed the local file's floor, though the state directory had a newer signed one.

## Cause

It read that directory only to check signatures.

## Fix

It names the saved file's serial and floor. What it prints as settings stays local, since that can be used as a `--config`.

## Tests

`TestCheckTellsOfANewerFileInTheState`.

## Cost

None.
