# A killed `rotate` or `sign` can't be repeated

Fixed. Found by a tester of faults that other projects have had.

## How it showed

Each repeat failed on an empty key or record.

## Cause

Files were written under their final names.

## Fix

They are written aside and renamed, under the folder's lock. A hard link would need no lock, but memory sticks have none. An empty file counts as absent.

## Tests

`TestTheEmptyFilesOfAKilledCommandPreventNoRepeat`.

## Cost

A kill can leave `.NAME.partial`, which the repeat replaces.
