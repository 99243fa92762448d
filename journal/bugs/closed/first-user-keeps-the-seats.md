# On a slow link, a greedy user keeps all the seats from a later one

Fixed. Found by a tester of serving.

## How it showed

With a round trip of 600 ms, 59% of a usual user's peers came too soon if a nameless caller was there first.

## Cause

A share grew only from seats that were in no other, and the link gave fewer than the first user claimed.

## Fix

A user that is well short of its claim gives way to those that claim at most half as much. Its rounds came too soon already. The script now finds 0%. Even shares were not built: of 700 seats they leave a usual user 350, where it needs 420.

## Tests

`TestAUsualUserGetsItsShareBesideAGreedyOneInEitherOrder`.

## Cost

More of the greedy user's peers come too soon.
