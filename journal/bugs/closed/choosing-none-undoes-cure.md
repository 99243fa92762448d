# Choosing no AS map takes back a cure

Fixed. Found by a tester of the operator's tools.

## How it showed

`network set asmap=none`, at a node that had missed a cure, brought the old floor back, and 0 of 15 served. Now all do.

## Cause

[A floor goes with its unit](merged-map-undoes-cure.md), and that rule told `none` from no choice, though neither changes a count.

## Fix

It asks only whether a file names a map.

## Tests

`TestChoosingNoMapTakesBackNoFloor`.

## Cost

After such a race, nodes of 0.8.0 keep the cure and drop the choice, until the next file.
