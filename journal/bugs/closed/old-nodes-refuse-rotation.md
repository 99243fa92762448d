# Nodes of 0.6.0 refuse a change back to an earlier list

Fixed until 0.8.2. The fix and its test went in 0.9.0, with all else that served only releases before 0.8, so such nodes must upgrade. Found by a tester of the publishers' tools.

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
