# In a move, nodes of 0.8.0 can miss a run of the timer

Fixed by deletion. A lead from a tester of [the two timers](two-timers-lose-a-confirmation.md).

## How it showed

A timer at a node that had not moved raised that side's floor from 100 to 102, and confirmed it. A file of a higher rank, made from the same parent, set `votes`. Given both, the code of 0.8.1 had 102 and the date, and that of 0.8.0 had neither. It was not run on daemons. The next file ends it.

## Cause

The step claims only the topic `unmoved`, which 0.8.0 does not know. To that release it sets nothing, so it counts only while it is the newest file.

## What was tried

To claim `step` as well would have the two timers cancel each other again.

d42c2d56 gave `step` an origin just after its parent's, which beats a repeat and loses to a real step. 0.8.0 then had the floor and the date. But a node keeps the file that an origin names, in case a later one loses its signer, and this origin names none. When a change of keys removed the unmoved side's timer, both releases lost the *moved* side's last confirmation too. That brings the loss to nodes that are up to date, so it was reverted.

## Fix

With [a change on an announced date](../../one-unit.md) a file has one floor in force, and so one timer. No command makes a step of the topic `unmoved` any more.

## Tests

`TestNoRunOfTheTimerTakesBackAnAnnouncementOrMixesTwoUnits`.
