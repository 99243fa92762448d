# Under a wide margin, a neighbour that leaves has the node refuse them all

Fixed before any release. Found by a tester of [the margin](../../ages.md), which had caused it.

## How it showed

At a round trip of 2.5 s, or with a slewed clock, 10 departures gave 8 spells of `catching_up`, of up to 3 s.

## Cause

A silent holder is dropped 25 to 26 s after its proof. With the wider margin it was too old before that.

## Fix

Holders are renewed sooner by as much as the margin has widened. That alone left 2 spells of 0.8 s, since each call also waits for a step. So they are now renewed after 13 s, for 15.

## Test

`TestANeighbourThatLeavesCausesNoRefusalUnderAWideMargin`.

## Cost

Neighbours take 15% more challenges.
