# A first file turns off a node's own `votes`

Fixed. It was a lead of a tester of the publishers' tools.

## How it showed

`network init` wrote `votes = false`, which outranks a node's `--config`.

## Cause

Its template gave the default.

## Fix

It leaves the key out unless it is given.

## Tests

`TestTheRunbookLaunchesWithSafeChoices`.

## Cost

Files that have the line keep it, until `network set votes=`.
