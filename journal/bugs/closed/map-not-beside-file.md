# The AS map is not beside the network's file

Fixed. Found by a tester of the operator's tools.

## How it showed

`network init asmap=maps/x` wrote a file that named `x`, from which no node could start. And `check --network-file ../FILE` did not find a map that was beside it.

## Cause

The command kept only the map's name, and a node looked in its working directory.

## Fix

`init` copies the map, and the `asmap` of a `--network-file` is relative to that file.

## Tests

`TestTheMapStaysBesideTheFileAndIsNotDroppedUnasked`.

## Cost

Whoever kept the map in another working directory must move it.
