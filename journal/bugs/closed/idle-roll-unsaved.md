# Hosts that came while the example chain stood still were not saved

Fixed. Found by a tester of the clients.

## How it showed

On real processes, in two runs of two. 22 validators ran, and made no block while 22 more came back to their prefixes. The first left, and the second went on and left. The first then started again, and all finalised other blocks at heights that were final.

## Cause

The roll was saved only when a block became final. So after their restart the first missed nobody.

## Fix

A validator that has joined also saves its roll while no block becomes final. That drops nobody in a split or a halt, since [a roll shrinks](restart-in-split.md) only while its voters are enough. A like run, in which the second went on by `-forget`, forked before the fix and not with it.

## Test

`TestHostsThatComeWhileTheChainStandsStillAreMissedAfterARestart`.

## Cost

A chain that stands still writes to the disk once in 30 s.
