# A test of a settled node's log failed once in a hundred runs

Fixed. The project's CI found it, and refused a whole landing for it.

## How it showed

`TestSettledNodeIsQuietAndSaysSo` missed the line "others can reach this node", and `status` said "unknown".

## Cause

The test was wrong. Since [k11](k11-firewalled-reachable.md) a node says that only after a stranger has called it. The test's twelve nodes start together on a `Transport`, where nobody knocks. In 20 of 2,000 such starts the node was the first to call each of the other eleven, and exactly those 20 said "unknown", which is true.

## Fix

The twelfth node joins through the one that is watched, so its first packet is a stranger's. The test is stricter too: it used to excuse that one line in the two quiet minutes, and now excuses none.

Counting the strangers also led to [transport-home-calls-first](transport-home-calls-first.md).

## Cost

None.
