# A change of the AS map put each host on the roll twice

Fixed. Found by a tester of the clients, by reading. It was shown only in a test.

## How it showed

After a map came or went, half of each prefix was enough to finalise a block.

## Cause

The roll files hosts under their AS if it is capped, and else under their range. A host's old entry stayed, so its vote counted for two prefixes. And if the map changed in a split, the new prefix had only the hosts of one side.

## Fix

A vote from an address that is filed elsewhere moves its entry, and those of its range. Each of these that belongs elsewhere then moves alone, when it votes.

## Test

`TestAChangeOfTheMapLeavesEachHostOnTheRollOnce` and `TestHostsOfOneRangeThatAMapPartsStayApart`.

## Cost

A search of the roll for each host that is new to it.
