# A file that drops the map or a prefix length is not doubted

Fixed. Found by a tester of the operator's tools.

## How it showed

It was published without force, and volunteers who started from it counted its floor in another unit.

## Cause

The doubt looked only at keys that the new file gives.

## Fix

`DoubtDrop` compares with the file in force.

## Tests

`TestTheMapStaysBesideTheFileAndIsNotDroppedUnasked`.

## Cost

None.
