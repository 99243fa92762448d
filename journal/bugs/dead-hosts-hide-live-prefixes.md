# Three dead hosts make a live prefix count as lost

Fixed. A tester of serving saw it once, and one who kept a record of faults repeated it.

## How it showed

When three of each prefix's four hosts had left, nodes counted 9,000 of 11,000 prefixes, and refused for up to 44 s.

## Cause

Each wait for the next host began at the step that ended the last. A resting node's steps take 750 ms, so the fourth host's answer came after the meter's 4 s.

## Fix

The times count from the start of the draw, and the third and fourth hosts are asked together. The better-ranked one still gets the seat.

## Tests

`TestTheLastHostOfAPrefixIsAskedInTimeWhateverTheStep`.

## Cost

One more challenge, where the first two of four hosts are dead.
