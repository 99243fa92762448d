# Short jobs with new names had a steady caller's peers marked

Fixed. Found by a tester of [the fix for nameless streams](ended-streams-keep-seats.md).

## How it showed

One job at a time took four rounds a second, each under a new name. A steady caller beside them had 15% of its peers marked `tooSoon` if a job took four rounds, 55% if two, and none if eight. Its rounds shared no more peers than chance, since it borrows seats that it has not met. The node made 320 draws a second.

## Cause

A name that has had two rounds claimed 200 seats for a tenure. Forty such are [over the cap](../open/k77-dependent-at-the-cap.md), so all claims were cut to one level, which is under the steady caller's hand.

## Fix

The node can't tell that a name has ended. But while the node is over its floor, a user that has been silent for a second longer than it ever asked now retires, as a nameless stream does: it claims only the seats that it has picked. Its next request undoes that. One that asks seldom or in bursts so retires only in its first pause, in which the draws hold their peak.

On real daemons no peer of the steady caller is marked in any of the tester's five cases, at 138 to 153 draws a second.

## Test

`TestJobsWithNewNamesCostASteadyUserNoSeats`, whose 30 cases fail without the fix. `TestJobsThatPassTheirTrialsAndComeSecondsApartFindSeatsUnderTheFloor` guards the case below.

## Cost

None found now. In the core's model, nine kinds of user that pause were each run alone and beside three kinds of neighbour, with and without a loss of 22%. Each had as many peers marked as before.

## What failed

At first (4e7c85af) users retired under the floor too. A tester of that found that jobs of 7 s, 20 s apart, then had 31% of their peers marked, for 1.8%: the last job's claim had kept seats for the next. Retiring only those that had asked for under 2 s mended that case and not jobs of 6 s, whose first 4 s are refused.

The first test had brief jobs under the floor, which carried on each other's trial. Names do not, and real ones got none of 797 rounds there. Those ten cases are now at a loss of 12%.
