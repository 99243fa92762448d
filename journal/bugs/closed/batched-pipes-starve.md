# One process's batched pipes starve the daemon

Fixed. Found by a tester of the callers.

## How it showed

Beside 400 pipes with 1,000 requests each, another process got 45 rounds and 1 poll of 120 each.

## Cause

A pipe with input kept the daemon's only thread for a time slice.

## Fix

It yields after each call. The other process gets all 120 of each, within 0.1 s.

## Tests

`TestPipesWithBatchesOfRequestsTakeTurnsOnOneThread`.

## Cost

Not measured.
