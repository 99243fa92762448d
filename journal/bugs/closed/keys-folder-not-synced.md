# The publishers' commands sync no folder

Fixed. Found by a tester of faults that other projects have had.

## How it showed

Four commands succeeded with ten changes of names that nothing had synced.

## Cause

Only the file was synced.

## Fix

`store.Create`, `Update` and `Remove` lock the folder, change it and sync it.

## Tests

None in the project sees the sync itself. A trace of the system calls does.

## Cost

One more sync for each file. The folder must allow a lock.
