# After a long sleep a node refuses for minutes, where a restart takes 15 s

Fixed. Found by a tester who kept a record of faults.

## How it showed

While a node was paused, 97% of 50,000 hosts were replaced inside their prefixes. It then took up to 150 s to serve.

## Cause

A restart audits its old hosts, and drops them if they are dead. A node that woke kept them, and only draws removed them.

## Fix

A node that has had no reply for 2 minutes, and is then cut off for 15 s while hosts reply, [sets its memory aside](map-crowd-halts.md).

## Tests

`TestANodeThatHasSleptWhileNearlyEveryHostWasReplacedIsBackInAMinute`.

## Cost

One crawl, for a node that wakes in a real cut.

## What failed, and what is left

The rule for crowds alone did not act, since most prefixes had a free place.
