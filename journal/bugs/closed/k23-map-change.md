# A new map, or a floor 2% lower, stops samples for 5 s

Fixed in 0761d39. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

With a map, `set-min-prefixes` or a reload with one more route stopped a healthy node for 5 s.

## Cause

`SetRules` always threw the proof away.

## Fix

A node that serves keeps its verdict until its draws disprove it, as under a higher floor. One that refuses still forgets its draws, since those in the old unit could pass for a proof. The random wait of up to 10 minutes before a new cap is gone too.

## Test

`TestANewMapActsWithinATenureAndStopsNoSamples` and `TestANewFloorHaltsNoNodeThatHasAMap` allow no refusal.

## Cost

For one view's life, rounds hold peers that were drawn under the old rules. Rules that raise the count by over a quarter can still cost a new proof.
