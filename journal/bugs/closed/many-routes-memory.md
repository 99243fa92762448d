# A full routing table takes a daemon to its memory limit

Fixed. Found by a tester who tried other projects' bugs.

## How it showed

With 1,200,000 routes a daemon peaked at 237 MiB and took 26% of a core. Now it has 25 MiB and 1.0%.

## Cause

Every 10 s it loaded all routes, to learn whether each family has a way out.

## Fix

It reads each family's routes in parts, and stops at the first that leads out.

## Tests

`TestAFullRoutingTableIsReadOnlyUpToItsFirstWayOut`.

## Cost

The standard library has no call for that, so the request is our own. A great table with no way out is still read through, in constant memory.
