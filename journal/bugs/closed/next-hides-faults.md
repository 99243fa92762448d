# At a seed, `status` hides a duplicate key, and advises to undo `not-serving`

Fixed. Found by a tester who followed the manual as a newcomer.

## How it showed

A second node ran on a copy of a seed's disk. The seed counted that, and `Next` said only to set it to serving.

## Cause

Only the first of several kinds of fault was named, and at a seed or behind a NAT the first always has something to say.

## Fix

Each kind has its own sentence, with those of the host first. The one on `not-serving` says that this is right for a seed.

## Test

`TestNoFaultHidesAnother`, for every set of seven faults.

## Cost

A longer line.
