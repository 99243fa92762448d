# A Go client stays nameless after its daemon's upgrade

Fixed. A tester of the callers found it by reading.

## How it showed

A client that had once been refused a pipe went on over HTTP, where it has no name, for four times the draws.

## Cause

The refusal was kept for good.

## Fix

It is kept for 5 s.

## Tests

`TestADaemonWithoutPipesIsAskedForOneAgain`.

## Cost

One more connection to such a daemon every 5 s.
