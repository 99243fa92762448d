# `voter.py` forgot the other side of a split through crowded prefixes

Fixed; no release had it. Found by a tester of the clients, in the fix of [split-through-prefixes](split-through-prefixes.md).

## How it showed

On real daemons, 16 in each of 10 prefixes. Two voters had run for 150 s when a split left half of each prefix on either side. 81 s later one had decided red and the other blue.

## Cause

Its roll kept the last 8 hosts of each prefix, so those of its own side pushed the silent ones off.

## Fix

As in the Go examples, a host loses its place only in a roll of 1,024, and in the fullest prefix. Each prefix still keeps 8, so no network is less safe than it was.

## Test

`TestPythonVoterMissesTheOtherHalfOfEachPrefix` models five networks, beside a crowd that votes from ever new addresses. Three failed without the fix.

## Cost

Where prefixes have over 8 hosts, a decision waits for most of them, and those that have died meanwhile are missed for as long as the program runs.
