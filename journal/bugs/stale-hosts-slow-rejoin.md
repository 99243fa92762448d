# After a long sleep a node refuses for minutes, where a restart takes 15 s

Fixed. Found by a tester who kept a record of faults.

## How it showed

While a node was paused, 97% of 50,000 hosts were replaced inside their prefixes. It then took up to 150 s to serve.

## Cause

The dead filled each prefix's four places, and only draws removed them.

## Fix

That of [a crowd under a map](map-crowd-halts.md). Its 15 s run only while some host replies, so a dead link does not cost the memory.

## Tests

`TestANodeThatHasSleptWhileEveryHostWasReplacedIsBackInAMinute`.

## Cost

The same.

## What failed, and what is left

At first a twentieth of the draws had to be answered, as the sign of a live link. That fails where only the seeds are left.
