# Three dead hosts make a live prefix count as lost

Fixed. A tester of serving saw it once, and one who kept a record of faults repeated it.

## How it showed

When three of each prefix's four hosts had left, nodes counted 9,000 of 11,000 prefixes, and refused for up to 44 s.

## Cause

Each wait for the next host began at the step that ended the last. A resting node's steps take 750 ms, so the fourth host's answer came after the meter's 4 s.

## Fix

Once the best host has had its time, all the others are asked together. The best-ranked one still gets the seat.

## Tests

`TestThreeDeadHostsDoNotMakeALivePrefixCountAsLost`.

## Cost

Up to two more challenges, where the best of four hosts is dead.

## What failed

Asking the third and fourth together after 2.25 s changed nothing on real daemons, since their peers rest too.
