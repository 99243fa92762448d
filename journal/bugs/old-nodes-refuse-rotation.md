# Nodes of 0.6.0 refuse a change back to an earlier list

Fixed. Found by a tester of the publishers' tools.

## How it showed

8 of 8 such nodes went on obeying a removed key.

## Cause

`rotate` wrote `publishers-at` only if the file had it already.

## Fix

It writes it unless it starts the serials afresh.

## Tests

`TestEveryChangeOfKeysIsMarkedForReleasesThatKnowNoRotation`.

## Cost

One line in the file.
