# After a finer map, a restart makes a short visit the usual size

Fixed; no release had it. Found by a tester of the signed files, in the first fix of [cap-round-trip](cap-round-trip.md).

## How it showed

After a map with one more prefix, eight nodes visited for 20 s. Nodes that then restarted went from the usual size 13 to 21, and refused, in two runs of two.

## Cause

The disk had the hosts' weight at the conversion, so a start counted every host that was learned since.

## Fix

That weight is gone: see [map-after-visit-lowers-size](map-after-visit-lowers-size.md). A start under unchanged rules changes nothing.

## Test

`TestAVisitAfterAFinerMapIsNotMadeUsualByARestart`.

## Cost

None.
