# A fresh confirmation turns the usual size off

Fixed for a growth that has lasted a day. Found by reading the known limits.

## How it showed

After a growth, a modelled node served for 12 hours in a cut to 55%. Attackers who hid part of the network from the timer's one node could keep an outgrown floor confirmed for good, or walk it down by 2% a day.

## Cause

For two days after each confirmation only the floor counted, whatever the node had seen.

## Fix

`reach.DayLong` is the least hourly mean of 24 hours served in a row. Four fifths of it are required beside any confirmation, until a person judges the size: by `network update` with censuses, by a floor that differs by more than the timer's step, or by `reset-reach`. An hour off starts the day again, or a node that runs only in busy hours would take those for the whole day.

## Tests

`TestASizeThatHasHeldForADayCountsUntilAPersonAcceptsALoss`, and `TestNeitherADailySwingNorOnlyItsBusyHoursHoldForADay`.

## Cost

A crowd of over a quarter that stays for a whole day and then leaves halts the nodes that saw it, until the publishers accept the loss. One that stayed for two days did so before, since the timer does not confirm an outgrown floor.

## What failed, and what is left

At first the node compared a floor with the last one under which it had served, so two steps of the timer in one cut passed for a person's word. It now follows each step. One that was off for two days took the steps that it had missed for that word too, which a second reader found. It now allows a step for each day since its last confirmation, up to six (`TestStepsOfTheTimerThatANodeHasMissedAreNoPersonsWord`). After more it is as a newcomer, since a network that has really shrunk by them could halt it.

A growth of under a day is not protected. A network that grew this morning and is cut this evening sends a node the same packets as a crowd that came and left, and the file says the same in both. So a node must serve in both or in neither.

bb6cce11 let the usual size count up to 1.1 confirmed floors, which covers a growth of a tenth. After any crowd a node then requires 88% of the network, so it can't be sure to serve with seven eighths, and a network of nine halts. `TestACrowdOfUnderADayRaisesNoRequirementOverAConfirmedFloor` fails with it.

The same argument covers what is left of [a stale floor](../open/k5-stale-floor.md) and [a passing crowd](k19-passing-crowd.md). A newcomer among attackers who meet its floor gets the packets of a small honest network. Without a fresh confirmation, a crowd that leaves sends those of a cut, and a cut that deepens over days those of a slow shrinking.

The second reader could not refute these. Only the last could be decided the other way, by a size that never fades. Every network that shrinks by a fifth over any number of years would then halt.
