# `listen = "[::]:7946"` fails on a kernel without IPv6

Fixed. Found by a tester who tried other projects' bugs.

## How it showed

The daemon did not start, though it did with `0.0.0.0`.

## Cause

Either wildcard means both families, but only one of them went on with IPv4 alone.

## Fix

Both do.

## Tests

`TestEitherWildcardServesOnAKernelWithoutIPv6`.

## Cost

None.
