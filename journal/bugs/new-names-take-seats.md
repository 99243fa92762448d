# Short jobs with new names have a steady caller's peers marked

Open. Found by a tester of [the fix for nameless streams](ended-streams-keep-seats.md).

## How it showed

One job at a time took four rounds a second, each under a new name. A steady caller beside them had 15% of its peers marked `tooSoon` if a job took four rounds, 55% if two, and none if eight. Its rounds shared no more peers than chance, since it borrows seats that it has not met. The node made 320 draws a second.

## Cause

A name that has had two rounds claims 200 seats for a tenure. Forty such are [over the cap](k77-dependent-at-the-cap.md), so all claims are cut to one level, which is under the steady caller's hand.

## What was tried

Nameless streams had this effect too, and now give their seats up as they end. Nothing was tried for names, of which the node can't tell that they have ended.

## Test

`TestJobsWithNewNamesCostASteadyUserItsSeats`, expected to fail.

## Cost

None yet.
