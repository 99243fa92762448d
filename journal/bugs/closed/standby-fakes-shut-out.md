# Fakes that claim standby keep an honest node out of all samples

Fixed. Found by a tester of fairness.

## How it showed

Fakes in the /16s of ten targets set the flag Standby, and 6 of the targets were in no round of 100 clients for over 2 minutes.

## Cause

That of [standby-starves-neighbours](standby-starves-neighbours.md). The fakes took the prefix's places, and so kept it from any seat.

## Fix

The same, with the same test and cost. Fakes can still crowd the contests, as they can without the flag.
