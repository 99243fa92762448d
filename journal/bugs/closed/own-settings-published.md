# The timer publishes its node's own AS map

Fixed. Found by a tester of the operator's tools.

## How it showed

The timer's node had the first file in its `--config`, and its own `--asmap`. Every node's file then named that map.

## Cause

[An earlier fix](made-up-file-published.md) made the file up from the merged settings, flags included.

## Fix

`private`, `votes` and the prefix lengths come only from the file that gave the serial or publishers. A map is named only with its `asmap-sha256`, which comes from that file too. At first a flag could still give that.

## Tests

`TestTheNextFileHasNoneOfANodesOwnSettings`.

## Cost

None.
